add_executable(fuzz_batch main.cc)
target_link_libraries(fuzz_batch PRIVATE slotkv_protocol)
target_link_options(fuzz_batch PRIVATE -fsanitize=fuzzer)
