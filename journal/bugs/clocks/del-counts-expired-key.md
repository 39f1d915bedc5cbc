# DEL counted an expired key on a leader whose clock was behind

**Found by** an independent model tester, by reading. A leader whose wall clock was two hours behind answered 1 to the `DEL` of a key that had
expired but was not swept yet.

**Cause.** The partition counts deleted keys by the node's own wall clock. The leader corrected for a clock that is ahead by dating the write back,
but the partition ignored a time in the future, so the opposite correction was left out.

**Fix.** The correction applies in both directions.

**Test.** `test_restart_with_a_wrong_clock_expires_no_key_early[-7200]`.
