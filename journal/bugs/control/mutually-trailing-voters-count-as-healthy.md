# Voters that got none of each other's writes counted as healthy

**Found by** an independent model tester of network faults. One link dropped large packets and passed heartbeats. `/restartable` returned 200, and stopping
the third node then stopped their common slots.

**Cause.** Both ends report each other as trailing, so neither has two better voters and neither is suspended. The impairment was recorded only with a suspension.

**Fix.** A node that trails for 12 s without a suspension is marked `trailing` and keeps its votes. `status`, its `/health` and every `/restartable` fail. The delay
keeps a saturated cluster, whose nodes trail in turn, from changing the map.

Suspending one end was the alternative. By reading, it would be readmitted after each probation, take its leaderships back and get the other end suspended.

The link itself now [falls back to small packets](large-packet-loss-stops-two-voters.md).

**Test.** `SuspensionTest.EndsOfALinkThatKeepTrailingAreNamed`.
