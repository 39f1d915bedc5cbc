# Compiler settings and the functions that declare libraries, tests and fuzzers.
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_compile_options(-mprfchw)  # A processor without PREFETCHW executes it as a no-op.
endif()
add_compile_definitions(SLOTKV_VERSION="${PROJECT_VERSION}")
if(SLOTKV_INSTRUMENTED)
  add_compile_definitions(SLOTKV_INSTRUMENTED)
endif()
include_directories(${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)

# Sets `variable` to the sources of the current directory and its subdirectories, except main.cc and
# subdirectories that have their own CMakeLists.txt.
function(slotkv_list_sources variable)
  file(GLOB sources CONFIGURE_DEPENDS *.cc */*.cc)
  file(GLOB nested_lists */CMakeLists.txt)
  foreach(nested_list ${nested_lists})
    cmake_path(GET nested_list PARENT_PATH directory)
    file(GLOB nested_sources ${directory}/*.cc)
    list(REMOVE_ITEM sources ${nested_sources})
  endforeach()
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  set(${variable} ${sources} PARENT_SCOPE)
endfunction()

# slotkv_add_library(NAME DEPENDENCY...) builds the current directory as a static library.
function(slotkv_add_library name)
  slotkv_list_sources(sources)
  add_library(${name} STATIC ${sources})
  target_link_libraries(${name} PUBLIC ${ARGN})
  target_precompile_headers(${name} REUSE_FROM slotkv_headers)
endfunction()

# slotkv_add_test(NAME DEPENDENCY...) builds the current directory as one GoogleTest program.
# Its tests have the CTest label "unit" or "simulation", after the parent directory.
function(slotkv_add_test name)
  slotkv_list_sources(sources)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  target_precompile_headers(${name} REUSE_FROM slotkv_test_headers)
  # With precompiled headers, g++ 12 wrongly warns about the concatenation of long strings.
  target_compile_options(${name} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-array-bounds>)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH parent)
  cmake_path(GET parent FILENAME label)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${label})
endfunction()
