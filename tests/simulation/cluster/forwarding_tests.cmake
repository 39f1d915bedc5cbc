# The rules of CommandRouter, ForwardedSession and CursorTable, which PipelineClient checks.
foreach(bug answer_duplicate_without_result forward_retry_with_new_id forwarded_failure_not_logged)
  slotkv_add_directed_bug_test(${bug} connection_reset pipelines)
endforeach()
foreach(bug continue_refused_run direct_command_overtakes_forwarded
            forwarded_read_overtakes_held_read keep_read_after_refused_read trust_foreign_cursor)
  slotkv_add_directed_bug_test(${bug} move_slots pipelines)
endforeach()
slotkv_add_directed_bug_test(queue_refused_write_last isolation pipelines)
