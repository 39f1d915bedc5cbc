find_package(GTest REQUIRED)
add_executable(fuzz_delivery_message main.cc)
target_link_libraries(fuzz_delivery_message PRIVATE slotkv_replication GTest::gmock)
target_link_options(fuzz_delivery_message PRIVATE -fsanitize=fuzzer)
