add_executable(fuzz_npy main.cc)
target_link_libraries(fuzz_npy PRIVATE slotkv_tools_bulk)
target_link_options(fuzz_npy PRIVATE -fsanitize=fuzzer)
