add_executable(fuzz_forwarded_request main.cc
               ${PROJECT_SOURCE_DIR}/src/frontend/forwarding/forwarding_wire.cc)
target_link_libraries(fuzz_forwarded_request PRIVATE slotkv_protocol)
target_link_options(fuzz_forwarded_request PRIVATE -fsanitize=fuzzer)
