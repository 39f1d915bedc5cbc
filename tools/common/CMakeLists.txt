slotkv_add_library(slotkv_tools_common slotkv_tls absl::time CLI11::CLI11)
target_include_directories(slotkv_tools_common PUBLIC ${PROJECT_SOURCE_DIR})
