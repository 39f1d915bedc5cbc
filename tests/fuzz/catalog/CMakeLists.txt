add_executable(fuzz_catalog main.cc)
target_link_libraries(fuzz_catalog PRIVATE slotkv_protocol)
target_link_options(fuzz_catalog PRIVATE -fsanitize=fuzzer)
