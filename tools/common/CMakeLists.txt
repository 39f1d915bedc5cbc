slotkv_add_library(slotkv_tools_common slotkv_base absl::time)
target_include_directories(slotkv_tools_common PUBLIC ${PROJECT_SOURCE_DIR})
