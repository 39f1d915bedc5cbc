slotkv_add_library(slotkv_checker slotkv_base nlohmann_json::nlohmann_json)
target_include_directories(slotkv_checker PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(slotkv-check main.cc)
target_link_libraries(slotkv-check PRIVATE slotkv_checker CLI11::CLI11)
