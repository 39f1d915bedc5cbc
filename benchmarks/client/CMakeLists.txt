add_executable(slotkv-client-bench main.cc)
target_link_libraries(slotkv-client-bench PRIVATE slotkv_client CLI11::CLI11)
