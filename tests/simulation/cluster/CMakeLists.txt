slotkv_add_library(slotkv_simulation_cluster slotkv_simulation_metadata slotkv_server slotkv_client
                   slotkv_checker)
add_executable(slotkv-simulate main.cc)
target_link_libraries(slotkv-simulate PRIVATE slotkv_simulation_cluster CLI11::CLI11)

# Seeds 1 to 3,000, or 1 to 120 under sanitizers. CTest runs the ranges in parallel.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  set(range_size 10)
else()
  set(range_size 250)
endif()
foreach(range_index RANGE 11)
  math(EXPR first_seed "1 + ${range_index} * ${range_size}")
  add_test(NAME ClusterSimulation.PassesSeeds/${first_seed}
           COMMAND slotkv-simulate --first-seed ${first_seed} --seed-count ${range_size} --workers 1)
endforeach()
get_directory_property(range_tests TESTS)

add_test(NAME ClusterSimulation.IsDeterministic
         COMMAND slotkv-simulate --first-seed 1000 --seed-count 20 --check-determinism)

# Each of these stops at the first seed that fails. The rarest bugs fail one seed in about 2,000.
foreach(bug acknowledge_at_one_replica activate_stale_epoch
            condition_fails_early condition_ignores_uncommitted
            expiry_ignores_uncommitted read_ignores_expiry
            trust_frozen_clock ignore_client_clock confirm_before_map_applied
            expire_by_follower_clock
            absorb_conditional_put acknowledge_absorbed_put log_failure_as_write
            copy_misses_concurrent_writes count_restarted_voter drop_replica_early
            drop_tombstone_early merge_copy refuse_appended_write retry_without_deduplication
            scan_ignores_order seal_omits_uncommitted_entries skip_lease_check skip_lease_wait skip_sync
            commit_before_invalidation keep_grants_of_ended_lease read_invalidated_key
            skip_commit_wait_on_follower skip_read_lease_check skip_read_lease_wait
            forget_superseded_epoch limit_pending_voter writes_outpace_catch_up
            start_epoch_on_leader_only)
  add_test(NAME ClusterSimulation.CatchesPlantedBug/${bug}
           COMMAND slotkv-simulate --seed-count 10000 --planted-bug ${bug})
endforeach()

# Random faults catch these too rarely, or never.
function(slotkv_add_directed_bug_test bug fault scenario)
  add_test(NAME ClusterSimulation.CatchesPlantedBug/${bug}
           COMMAND slotkv-simulate --seed-count 100000 --fault ${fault} --scenario ${scenario}
                   --planted-bug ${bug})
endfunction()
slotkv_add_directed_bug_test(acknowledge_before_sync power_loss_with_empty_disk .)
slotkv_add_directed_bug_test(follower_limit_ignores_entry_size none "large entries")
slotkv_add_directed_bug_test(joint_commit_on_one_follower etcd_outage_during_move .)
slotkv_add_directed_bug_test(joint_quorum_of_any_voter etcd_outage_during_move .)
slotkv_add_directed_bug_test(keep_impaired_voter full_file_system "must stay available")

function(slotkv_add_expiry_tests fault)
  add_test(NAME ClusterSimulation.PassesSeedsWithFault/${fault}
           COMMAND slotkv-simulate --seed-count 150 --fault ${fault} --workers 1
                   --scenario "conditions and expiry")
  foreach(bug ${ARGN})
    slotkv_add_directed_bug_test(${bug} ${fault} "conditions and expiry")
  endforeach()
endfunction()
slotkv_add_expiry_tests(jump_of_all_wall_clocks follow_wall_clock)
slotkv_add_expiry_tests(frozen_clocks_and_crash keep_stored_clock slot_time_never_decreases)
slotkv_add_expiry_tests(short_freeze_and_crash count_pause_before_stamp count_pause_twice)
slotkv_add_expiry_tests(reboot_of_all_nodes condition_keeps_expired_key expire_without_delete
                        ignore_boot_id scan_hides_expired_key)
foreach(bug replace_unconfirmed_quorum_set skip_map_quorum skip_replaced_quorum_set
            store_forked_map trust_restarted_map_holder)
  slotkv_add_directed_bug_test(${bug} etcd_fork .)
endforeach()
foreach(bug apply_late_attempt copy_omits_origins forget_lost_connection forget_refused_resend
            forget_unread_reply full_guard_drops_write overlook_queued_close
            report_for_earlier_process
            restart_forgets_origins sealing_forgets_origins trust_old_report trust_open_connection)
  slotkv_add_directed_bug_test(${bug} lost_reply .)
endforeach()
slotkv_add_directed_bug_test(evict_recent_writer stalled_writer .)

# Random runs never select these faults.
foreach(fault none lost_reply stalled_writer blocked_client_port
              etcd_fork etcd_outage_during_move forced_recovery power_loss_with_empty_disk)
  add_test(NAME ClusterSimulation.PassesSeedsWithFault/${fault}
           COMMAND slotkv-simulate --seed-count 250 --fault ${fault} --workers 1)
endforeach()

# The rarest of these fails one such seed in about 50.
foreach(bug commit_on_one_offer entry_age_by_node_clock grant_ignores_own_log
            grant_ignores_partner_log ignore_commit_offer offer_commit_after_heartbeat
            offer_recent_entry read_beside_overdue_entry
            requester_ignores_leader responder_ignores_leader replace_both_followers
            short_support_counts_as_long skip_partner_confirmation)
  add_test(NAME ClusterSimulation.CatchesPlantedBug/${bug}
           COMMAND slotkv-simulate --seed-count 100000 --scenario "leader outages"
                   --planted-bug ${bug})
endforeach()

include(forwarding_tests.cmake)
include(stream_tests.cmake)
include(table_tests.cmake)
add_test(NAME ClusterSimulation.PassesSeedsWithSharedHost
         COMMAND slotkv-simulate --seed-count 10000 --scenario "leader outages, a shared host"
                 --workers 1)
foreach(bug answering_node_is_witness forget_lost_time ignore_lost_time ignore_witness_clock
            weaken_claim_of_earlier_results witness_covers_earlier_anchors)
  add_test(NAME ClusterSimulation.CatchesPlantedBug/${bug}
           COMMAND slotkv-simulate --seed-count 100000 --scenario "leader outages, a shared host"
                   --planted-bug ${bug})
endforeach()

get_directory_property(tests TESTS)
set_tests_properties(${tests} PROPERTIES LABELS simulation)
set_property(TEST ${range_tests} APPEND PROPERTY LABELS seeds)
