add_executable(slotkv-update-bench main.cc)
target_link_libraries(slotkv-update-bench PRIVATE slotkv_client CLI11::CLI11)
