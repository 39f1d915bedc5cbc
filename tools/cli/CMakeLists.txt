slotkv_list_sources(sources)
add_executable(slotkv main.cc ${sources})
target_link_libraries(slotkv PRIVATE slotkv_tools_common slotkv_control slotkv_client CLI11::CLI11
                                     nlohmann_json::nlohmann_json)
