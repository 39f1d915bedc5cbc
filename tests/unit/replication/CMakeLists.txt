slotkv_add_test(replication_test slotkv_replication slotkv_index)

foreach(bug acknowledge_at_one_replica acknowledge_before_sync commit_in_pending_epoch
            copy_misses_concurrent_writes copy_omits_request_ids count_joining_voter
            count_learner_support count_leaving_voter count_restarted_voter drop_replica_early
            fill_cache_at_other_position forget_passed_lease forget_support_on_restart
            freeze_expired_lease read_before_old_commits read_without_own_support
            read_across_skipped_leader
            refuse_appended_write seal_omits_uncommitted_entries skip_lease_check skip_lease_wait
            accept_grant_behind_commit answer_seal_before_release commit_before_invalidation
            forget_invalidations_of_earlier_grant grant_to_learner keep_grant_in_new_epoch
            keep_grants_of_ended_lease read_invalidated_key release_later_grant
            renew_expired_read_lease renew_read_lease_by_any_process skip_read_lease_check
            skip_read_lease_wait answer_for_earlier_process
            condition_fails_early condition_skips_lease_check failed_retry_not_logged
            start_epoch_on_leader_only seal_without_recovery_source)
  add_test(NAME ReplicationScenariosCatch.${bug} COMMAND replication_test --gtest_brief=1)
  set_tests_properties(ReplicationScenariosCatch.${bug} PROPERTIES
                       ENVIRONMENT SLOTKV_PLANTED_BUG=${bug}
                       PASS_REGULAR_EXPRESSION "\\[  FAILED  \\]")
endforeach()
