# An overflow hid the other failures of its update

**Found by** an independent model tester of training. Release 0.4.0 has it too.

**How it showed.** One row of `add_rows` overflowed, and 300 later rows hit a replaced version, or 100 timed out at a dead leader. The call raised `ResultOutOfRangeError`, which the manual says comes "after updating the others". A trainer that skips overflows lost those steps silently; only `statuses` showed them.

**Cause.** `RowCall::ComputeResult()` returned the first failure in the order of the rows. `slotkv.torch` had been fixed for the same mistake between steps, but not within one.

**Fix.** The two failures that concern only their own row, an overflow and a wrong size, are returned only if there is no other. This covers gets and the C++ client too.

**Test.** `test_invalid_row_does_not_hide_the_failure_of_other_rows`.
