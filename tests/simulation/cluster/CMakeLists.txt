slotkv_add_library(slotkv_simulation_cluster slotkv_simulation_metadata slotkv_server slotkv_client
                   slotkv_checker)
add_executable(slotkv-simulate main.cc)
target_link_libraries(slotkv-simulate PRIVATE slotkv_simulation_cluster CLI11::CLI11)

add_test(NAME ClusterSimulation.PassesSeeds COMMAND slotkv-simulate --seed-count 200)
add_test(NAME ClusterSimulation.IsDeterministic
         COMMAND slotkv-simulate --first-seed 1000 --seed-count 20 --check-determinism)

# Each of these stops at the first seed that fails.
foreach(bug acknowledge_at_one_replica acknowledge_before_sync activate_stale_epoch
            copy_misses_concurrent_writes count_restarted_voter drop_replica_early
            drop_tombstone_early merge_copy refuse_appended_write retry_without_deduplication
            seal_omits_uncommitted_entries skip_lease_check skip_lease_wait skip_sync
            start_epoch_on_leader_only)
  add_test(NAME ClusterSimulation.CatchesPlantedBug/${bug}
           COMMAND slotkv-simulate --seed-count 3000 --planted-bug ${bug})
endforeach()

get_directory_property(tests TESTS)
set_tests_properties(${tests} PROPERTIES LABELS simulation)
