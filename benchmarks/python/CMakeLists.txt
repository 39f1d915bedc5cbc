add_executable(slotkv-table-baseline EXCLUDE_FROM_ALL cpp_baseline.cc)
target_link_libraries(slotkv-table-baseline PRIVATE slotkv_client)
