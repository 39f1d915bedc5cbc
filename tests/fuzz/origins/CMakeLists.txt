add_executable(fuzz_origins main.cc)
target_link_libraries(fuzz_origins PRIVATE slotkv_replication)
target_link_options(fuzz_origins PRIVATE -fsanitize=fuzzer)
