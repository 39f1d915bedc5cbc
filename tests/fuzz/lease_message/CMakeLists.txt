set(fixtures ${PROJECT_SOURCE_DIR}/tests/unit/replication)
add_executable(fuzz_lease_message main.cc ${fixtures}/fake_partition.cc
                                  ${fixtures}/scripted_cluster.cc)
target_link_libraries(fuzz_lease_message PRIVATE slotkv_replication slotkv_index)
target_link_options(fuzz_lease_message PRIVATE -fsanitize=fuzzer)
