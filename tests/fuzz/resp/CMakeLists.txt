add_executable(fuzz_resp main.cc)
target_link_libraries(fuzz_resp PRIVATE slotkv_protocol)
target_link_options(fuzz_resp PRIVATE -fsanitize=fuzzer)
