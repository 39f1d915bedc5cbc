cmake_minimum_required(VERSION 3.25)
project(slotkv VERSION 0.5.0 LANGUAGES CXX)

option(SLOTKV_BUILD_TESTS "Build the C++ tests" OFF)
option(SLOTKV_BUILD_FUZZERS "Build the libFuzzer targets; requires Clang" OFF)
option(SLOTKV_BUILD_MICROBENCHMARKS "Build slotkv-microbench; requires Google Benchmark" OFF)
option(SLOTKV_BUILD_PYTHON "Build the Python module; requires pybind11" ${SLOTKV_BUILD_TESTS})
option(SLOTKV_BUILD_WHEEL "Build and install only the Python module; for setup.py" OFF)
option(SLOTKV_INSTRUMENTED "Compile in coverage probes and planted bugs; for tests only" OFF)

include(cmake/targets.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)

if(SLOTKV_BUILD_FUZZERS)
  set(exclusion EXCLUDE_FROM_ALL)  # Only the libraries that a fuzzer links are built.
endif()

# Each component links only to components that precede it. Those of the client are also parts of
# shared objects. Without interposition, the compiler still inlines their functions.
foreach(component base tls protocol client bulk)
  add_subdirectory(src/${component} ${exclusion})
  set_target_properties(slotkv_${component} PROPERTIES POSITION_INDEPENDENT_CODE ON
                                                       DISABLE_PRECOMPILE_HEADERS ON)
  target_compile_options(slotkv_${component} PRIVATE -fno-semantic-interposition)
endforeach()

if(SLOTKV_BUILD_PYTHON OR SLOTKV_BUILD_WHEEL)
  add_subdirectory(python)
endif()
if(SLOTKV_BUILD_WHEEL)
  return()
endif()

foreach(directory src/io src/storage/index src/storage src/replication src/control src/frontend
                  src/server tools/common tools/server tools/bulk tools/cli benchmarks/load
                  benchmarks/client benchmarks/fleet benchmarks/python benchmarks/updates tools/checker
                  tools/recorder)
  add_subdirectory(${directory} ${exclusion})
endforeach()

if(SLOTKV_BUILD_MICROBENCHMARKS)
  add_subdirectory(benchmarks/micro)
endif()

if(SLOTKV_BUILD_TESTS OR SLOTKV_BUILD_FUZZERS)
  enable_testing()
  add_subdirectory(tests)
else()
  include(cmake/client_library.cmake)
  include(cmake/package.cmake)
endif()
