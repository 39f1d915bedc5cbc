slotkv_add_library(slotkv_bench slotkv_client slotkv_protocol absl::random_random CLI11::CLI11
                   nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)
target_include_directories(slotkv_bench PUBLIC ${PROJECT_SOURCE_DIR}/tools)

add_executable(slotkv-bench main.cc)
target_link_libraries(slotkv-bench PRIVATE slotkv_bench)
