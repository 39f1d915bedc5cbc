cmake_minimum_required(VERSION 3.25)
project(slotkv VERSION 0.2.0 LANGUAGES CXX)

option(SLOTKV_BUILD_TESTS "Build the C++ tests" OFF)
option(SLOTKV_BUILD_FUZZERS "Build the libFuzzer targets; requires Clang" OFF)
option(SLOTKV_BUILD_MICROBENCHMARKS "Build slotkv-microbench; requires Google Benchmark" OFF)
option(SLOTKV_INSTRUMENTED "Compile in coverage probes and planted bugs; for tests only" OFF)

include(cmake/targets.cmake)
include(cmake/dependencies.cmake)

if(SLOTKV_BUILD_FUZZERS)
  set(exclusion EXCLUDE_FROM_ALL)  # Only the libraries that a fuzzer links are built.
endif()

# Each component links only to components that precede it.
foreach(directory src/base src/tls src/io src/protocol src/storage/index src/storage
                  src/replication src/control src/server/frontend src/server src/client
                  tools/common tools/server tools/cli tools/bench tools/checker tools/recorder)
  add_subdirectory(${directory} ${exclusion})
endforeach()

if(SLOTKV_BUILD_MICROBENCHMARKS)
  add_subdirectory(tools/microbench)
endif()

if(SLOTKV_BUILD_TESTS OR SLOTKV_BUILD_FUZZERS)
  enable_testing()
  add_subdirectory(tests)
else()
  include(cmake/package.cmake)
endif()
