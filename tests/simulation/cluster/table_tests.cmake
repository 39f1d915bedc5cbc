# The planted bugs of the table catalog.
function(slotkv_add_table_bug_tests scenario)
  foreach(bug ${ARGN})
    add_test(NAME ClusterSimulation.CatchesPlantedBug/${bug}
             COMMAND slotkv-simulate --seed-count 100000 --scenario ${scenario}
                     --planted-bug ${bug})
  endforeach()
endfunction()
slotkv_add_table_bug_tests(
  tables catalog_is_not_saved deferred_read_skips_table_check delete_rows_before_barrier
  get_skips_table_check late_create_is_executed read_stale_catalog reply_before_barrier
  slot_task_skips_commit write_skips_table_check write_skips_token_check
  paused_run_follows_its_successor paused_run_replaces_its_successor drop_published_version)
slotkv_add_table_bug_tests(
  "catalog faults" barrier_skips_followers replace_unstored_catalog_batch use_outdated_catalog)
slotkv_add_table_bug_tests(
  "row updates" absorb_duplicate forget_absorbed_requests run_absorbs_failed_update
  run_keeps_one_update update_resets_accumulators)
slotkv_add_table_bug_tests(
  versions late_publish_is_executed publish_ignores_condition publish_skips_freeze
  publish_unfinished_import repeated_create_adds_version rollback_refuses_writes
  switch_before_barrier write_to_replaced_version)
