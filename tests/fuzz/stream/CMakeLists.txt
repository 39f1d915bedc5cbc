add_executable(fuzz_stream main.cc)
target_link_libraries(fuzz_stream PRIVATE slotkv_client)
target_link_options(fuzz_stream PRIVATE -fsanitize=fuzzer)
