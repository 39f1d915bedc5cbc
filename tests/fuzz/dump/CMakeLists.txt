add_executable(fuzz_dump main.cc)
target_link_libraries(fuzz_dump PRIVATE slotkv_bulk)
target_link_options(fuzz_dump PRIVATE -fsanitize=fuzzer)
