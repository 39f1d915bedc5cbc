slotkv_add_library(slotkv_simulation_cluster slotkv_simulation_metadata slotkv_server slotkv_client
                   slotkv_checker)
add_executable(slotkv-simulate main.cc)
target_link_libraries(slotkv-simulate PRIVATE slotkv_simulation_cluster CLI11::CLI11)

add_test(NAME ClusterSimulation.PassesSeeds COMMAND slotkv-simulate --seed-count 200)
add_test(NAME ClusterSimulation.IsDeterministic
         COMMAND slotkv-simulate --first-seed 1000 --seed-count 20 --check-determinism)
