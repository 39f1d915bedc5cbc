slotkv_add_library(slotkv_server_config slotkv_tools_common slotkv_server CLI11::CLI11
                   tomlplusplus::tomlplusplus PkgConfig::httplib)

add_executable(slotkv-server main.cc)
target_link_libraries(slotkv-server PRIVATE slotkv_server_config slotkv_server slotkv_control)
