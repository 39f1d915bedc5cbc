slotkv_add_test(client_test slotkv_client slotkv_tools_common)

# The program of a smoke test. Each sanitizer build has client_test.
add_executable(slotkv-shared-client ${PROJECT_SOURCE_DIR}/tests/integration/shared_client/main.cc)
target_link_libraries(slotkv-shared-client PRIVATE slotkv_client)
add_dependencies(client_test slotkv-shared-client)
