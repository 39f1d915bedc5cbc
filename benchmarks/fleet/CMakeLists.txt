slotkv_add_library(slotkv_fleet_bench slotkv_bench slotkv_control)

add_executable(slotkv-fleet-bench main.cc)
target_link_libraries(slotkv-fleet-bench PRIVATE slotkv_fleet_bench)
