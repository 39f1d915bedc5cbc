add_executable(fuzz_segment main.cc)
target_link_libraries(fuzz_segment PRIVATE slotkv_storage)
target_link_options(fuzz_segment PRIVATE -fsanitize=fuzzer)
