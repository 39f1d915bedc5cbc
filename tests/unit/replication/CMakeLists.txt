slotkv_add_test(replication_test slotkv_replication slotkv_index)

foreach(bug acknowledge_at_one_replica acknowledge_before_sync commit_in_pending_epoch
            copy_misses_concurrent_writes copy_omits_request_ids count_joining_voter
            count_learner_support count_leaving_voter count_restarted_voter drop_replica_early
            count_shared_lease_as_answer skip_highest_unverified_log verify_by_position
            fill_cache_at_other_position forget_passed_lease forget_support_on_restart
            freeze_expired_lease read_before_old_commits read_without_own_support
            read_across_skipped_leader
            refuse_appended_write seal_omits_uncommitted_entries skip_lease_check skip_lease_wait
            accept_grant_behind_commit answer_seal_before_release commit_before_invalidation
            forget_invalidations_of_earlier_grant grant_to_learner keep_grant_in_new_epoch
            keep_grants_of_ended_lease read_invalidated_key repeat_grant_update
            apply_update_of_earlier_lease commit_withdrawn_invalidation confirm_under_earlier_lease
            ignore_lost_grant_update read_under_released_lease revalidate_offered_entry
            renew_expired_read_lease renew_read_lease_by_any_process skip_read_lease_check
            skip_read_lease_wait answer_for_earlier_process
            condition_fails_early condition_skips_lease_check failed_retry_not_logged
            condition_keeps_expired_key
            redirect_adopted_write refused_retry_not_logged repair_from_lagging_voter
            repair_ignores_uncommitted refuse_by_stale_catalog
            absorb_conditional_put absorb_duplicate acknowledge_absorbed_put copy_omits_entry_types
            forget_absorbed_requests log_failure_as_write search_omits_absorbed_requests
            absorb_late_first_attempt run_absorbs_failed_update trust_stale_flash_read
            pipeline_overtakes_flash_read treat_forgotten_request_as_new
            compact_voter_of_any_process compact_with_learner
            range_covers_earlier_entries range_of_other_process range_spans_omitted_entry
            commit_on_one_offer grant_ignores_own_log grant_ignores_partner_log ignore_commit_offer
            leaderless_in_any_pending_epoch offer_before_sync offer_commit_after_heartbeat
            offer_in_pending_epoch offer_recent_entry offer_under_grant
            pass_lease_after_commit_offer read_beside_overdue_entry
            requester_ignores_leader responder_ignores_leader responder_ignores_map
            responder_ignores_own_activation
            replace_both_followers skip_partner_confirmation
            joint_commit_on_one_follower joint_lease_from_one_follower joint_quorum_of_any_voter
            seal_ignores_promise skip_provisional_lease_wait
            adopt_clock_of_shorter_log follow_wall_clock ignore_boot_id keep_stored_clock
            reset_clock_of_uncommitted_put slot_time_never_decreases stamp_with_later_reading
            start_epoch_on_leader_only seal_without_recovery_source
            advance_clock_without_postponing)
  add_test(NAME ReplicationScenariosCatch.${bug} COMMAND replication_test --gtest_brief=1)
  set_tests_properties(ReplicationScenariosCatch.${bug} PROPERTIES
                       ENVIRONMENT SLOTKV_PLANTED_BUG=${bug}
                       PASS_REGULAR_EXPRESSION "\\[  FAILED  \\]")
endforeach()
