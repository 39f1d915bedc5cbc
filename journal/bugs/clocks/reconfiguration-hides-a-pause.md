# Successive pauses of different nodes made keys late

**Found by** an independent model tester of the clocks, as a lead.

**How it showed.** Each of three nodes paused for 2 s in turn, with stopped clocks. 5 to 15 of 100 keys were then late by one pause, in 3 of 8 runs with etcd and in none of 8 without it.

**Cause,** by reading and a scripted test. Each return starts reconfigurations, into which the next pause falls. A leader that begins an epoch anchored the slot's clock at that moment. If it had just resumed, it did not know of its pause yet, and could never count it.

**A partial fix.** The leader keeps the time of the reading that it adopts, so a later pause still counts.

**What remains.** The pause is lost if the adopted reading was itself queued during it. The followers also get the epoch's first stamp without the pause, and keep that until [the next one](put-hides-a-pause-of-its-leader.md). The delay is at most the pause, as the promise allows.
Awaiting a voter's clock before each epoch would narrow both to a round trip, and lengthen every failover. It was not built.

**Test.** `PauseThatIsDetectedAfterAReconfigurationCounts`.
