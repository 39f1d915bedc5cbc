# A first attempt took effect after its retry had been rejected

**Found by** an independent model tester of the bulk commands. An import was paused, other writes filled the request tables, and the import was
repeated. When the first run continued, its queued writes reverted up to 7,441 newer puts.

**Cause.** The new run retires the old one's writes by retrying their request IDs, and takes a rejection as final. A leader searches for a first attempt
only if its timestamp is at most that of a retry that the leader has seen. A retry that was rejected as possibly forgotten did not count.

**Fix.** It counts now, so the first attempt is searched for and rejected too.

The rejection is not logged, so a later leader with a longer history can accept an attempt. That is still the write's only effect. The bulk commands
need more, and [log the nonce again](../tables/late-retry-reaches-another-leader.md).

**Test.** `WriteOutcomeTest.FirstAttemptIsRejectedAfterItsRetryWas`.
