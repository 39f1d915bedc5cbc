add_executable(fuzz_nested_text main.cc)
target_link_libraries(fuzz_nested_text PRIVATE slotkv_tools_common nlohmann_json::nlohmann_json
                                               tomlplusplus::tomlplusplus)
target_link_options(fuzz_nested_text PRIVATE -fsanitize=fuzzer)
