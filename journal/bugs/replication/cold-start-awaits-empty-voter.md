# A cold start waited for a replay to a voter with an empty disk

Found by the simulator, in one of about 7,000 seeds. A corrupt footer emptied one node during a power loss of all, and three slots
were unavailable for over 4 s.

## Cause

A cold start proposes all three voters, and the activation needs each. A voter that needs a copy is reported at once and left out.
This one did not, because the young log was retained from its first entry, so the leader replayed all of it. The report came a second
later, and each of the three pending configurations also waited out a lease.

## Fix

A pending leader of three voters reports one that holds nothing if more than 100 entries are committed. That voter then catches up
as a learner. The waits for the leases remain.

Test: `CatchUpTest.ColdStartDoesNotAwaitALongReplayToAnEmptyVoter`.
