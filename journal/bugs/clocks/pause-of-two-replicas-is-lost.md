# Keys were late by a pause of two of three nodes

**Found by** the author of [slot time](../../decisions/clocks/slot-time.md), who accepted it. A second reading showed that it was [a choice, not a proof](limits-of-clocks.md).

**How it showed.** The clocks of two of three nodes stopped for 6 s. The keys that those two led lived 6 s too long.

**Cause.** A pause counted only if most peers showed it, since to the two it looks like a jump of the third's clock.

**Fix.** It does not look the same to the third, which reads its clock for each heartbeat. A jump leaves a gap between two readings, and a pause of the others leaves none.
Each heartbeat now tells since when its sender has had no gap of over 0.5 s. One peer proves a pause of over 0.5 s that it has measured since then. The same holds for any count of nodes.

**A regression.** A pause counts for the slots that were anchored before a peer's last sample. The first peer's proof ended the wait of expiring writes, although the second peer's sample could be later. Their slots then lost the pause.
I found that by reading, after one run in about 25 of the paused leader's test had half of its keys late. Those were the low slots, whose writes are released first, which fits; the run could not be repeated. After such a pause, writes now await every live peer, for up to 1 s (`WriteAwaitsThePeerWhoseSampleFollowsTheAnchorOfItsSlot`).

**Rejected on paper.** Sending the sum of the gaps would lose only the length of a stall, not all time before it. But the receiver would need that sum as of a sample which any core may have recorded, and a wrong one would count a jump.

**What remains.**

- A pause of under 0.5 s still needs most peers, and so does the part before a stall of the running peer.
- An expiring write that was sent during the pause can be confirmed by the other paused voter, before the third's heartbeat is read. Its slot then loses the pause.
  To the two, a third that has not answered yet looks like one that has failed, beside which writes must continue. Awaiting it with a timeout [slowed every such write](expiring-write-awaits-a-dead-voter.md) once.

**Cost.** 8 bytes per heartbeat. A node whose clock runs fast, which the guarantees exclude, now also shortens the lives of its peers' keys once it has gained 0.5 s between two samples.

**Tests.** `test_time_to_live_counts_a_pause_of_two_of_three_replicas`, `PauseOfAMajorityCountsSinceTheLastStallOfTheOtherPeer` and, for the opposite error, `NoJumpOfAPeerThatTicksCountsAsAPause`.
