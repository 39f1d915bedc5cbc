slotkv_add_library(slotkv_bench slotkv_client slotkv_tools_common absl::random_random CLI11::CLI11
                   nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)

add_executable(slotkv-bench main.cc)
target_link_libraries(slotkv-bench PRIVATE slotkv_bench)
