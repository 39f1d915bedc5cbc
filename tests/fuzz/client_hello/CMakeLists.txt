add_executable(fuzz_client_hello main.cc)
target_link_libraries(fuzz_client_hello PRIVATE slotkv_tls)
target_link_options(fuzz_client_hello PRIVATE -fsanitize=fuzzer)
