# A cancelled import made its own repetition fail

**Found by** an independent model tester of the fixes to the catalog.

**Symptom.** An asynchronous import was cancelled while its `BeginJob` was in flight, and was repeated at once. The repetition raised "another run has taken over". No row was lost. With a slow etcd, `test_repetitions_match_the_model` got the same error after a kill, and was marked as an expected failure.

**Cause.** The last command of the dead run was executed after the repetition had read the catalog, so the repetition looked like a paused run. That command can be `BeginJob`, but also the one that finishes the job, in imports and restores.

**First attempt.** Only the error changed, from `ValueError` to `ConflictError`. Ordering the runs by their start versions would not help, since both usually read the same one. Repeating every refused start would let a paused run replace its successor.

**Fix.** After the refusal, `Job` examines what has overtaken it. A job that began before this run and has finished is a predecessor, so the run plans again. A later job of the same input ID that records no input for 3 s has written nothing, so the run replaces it. Anything else stays refused.

**Cost.** The second case takes 3 s. A successor that stalls for 3 s before its first write can be replaced by a paused run of the same IDs; it then fails, and has lost nothing.

**Tests.** `test_last_command_of_a_killed_run_does_not_stop_its_repetition` delivers each such command at the worst time, and `test_paused_run_does_not_replace_a_successor_that_writes` tests the opposite error. The model test has lost its mark.
