slotkv_list_sources(sources)
add_executable(slotkv-record main.cc ${sources})
target_link_libraries(slotkv-record PRIVATE slotkv_bench slotkv_checker)
