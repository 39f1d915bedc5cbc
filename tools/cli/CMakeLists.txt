slotkv_list_sources(sources)
add_executable(slotkv main.cc ${sources})
target_link_libraries(slotkv PRIVATE slotkv_tools_bulk slotkv_control CLI11::CLI11
                                     nlohmann_json::nlohmann_json)
