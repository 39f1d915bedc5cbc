find_package(benchmark REQUIRED)
slotkv_list_sources(sources)
add_executable(slotkv-microbench ${sources})
target_link_libraries(slotkv-microbench PRIVATE slotkv_index slotkv_protocol absl::random_random
                      benchmark::benchmark_main)
target_include_directories(slotkv-microbench PRIVATE ${PROJECT_SOURCE_DIR})
