# The first sample after a pause verified a wrong clock

**Found by** an independent model tester of the clocks. The first two cases were regressions from the fix for
[jumps of the monotonic clock](dead-peer-confirms-wrong-clock.md), which discards all votes.

| Trigger | Effect | Cause |
|---|---|---|
| One rack of three is 2 h ahead, and one of its nodes pauses with a stopped monotonic clock | Its neighbor deleted all 848 keys that it led | The first sample, from the same rack, was the only vote. It verified the clock and became the median. |
| One rack is down, and a pause stops both clocks of a node for 3 s | 70% of the writes with an expiry time timed out, without end | The paused node's rack voted with its slower clock, and no median was left to outvote it. |
| Two of five clocks are wrong and a third node pauses, or a node of the wrong rack stalls for 2.5 s | Up to 1,298 of 5,000 keys were deleted | The same as the first. In a stall, the other samples expire. |

**Fix.** Three earlier patches had each repaired one case, so this one states an invariant. While a silent voter may still answer, a time is verified
only if a majority of all known voters agrees with it, or did so before and no clock has jumped since. Otherwise it is disputed, which deletes nothing.

- Voters may still answer for 2 s after a jump or any change in the set of current samples. The running ones then decide, so dead peers do not block expiry.
- A time that only such a minority supports does not become the previous median. It would otherwise outvote the first correct peer after a partition.
- An evenly split rack votes with the clock that is nearer to the median of all nodes.
- Without a previous median, a node's neighbors vote for its rack if they agree with the only other rack. That corrects the paused node of the second case.

**Failed attempts.** Unit tests with two wrong nodes in different racks broke two drafts. In the first, the nodes that had answered so far decided a
split rack, and they were the wrong ones. A rack now abstains during the wait unless most of its nodes agree. In the second, that abstention kept a wrong
median from the start alive. Nothing is awaited now once every peer has answered. Letting a split rack vote with the clock nearest to the node's own was
rejected on paper: those two nodes would confirm each other.

**Cost.** After a pause, writes with an expiry time are refused until a majority has answered, or for 2 s if it is down. Removed peers count as silent
voters until the node restarts. If they are half of all, each change of peers after a jump can cost those 2 s.

**What remained.** A node that had just started did not know its voters, so a first peer with the same wrong time verified its clock until others
answered (`FirstPeerAfterAStartDoesNotVerifyAWrongClock`). Wrong clocks that heard only each other for over 2 s also applied their time.
[One rule](../../decisions/clocks/clock-quorum.md) has since replaced the wait, with the voters of the slot map.

**Tests.** `WrongMinorityTest`, `ClusterClockTest.DisputeAfterAPauseOfAPeerBesideASilentRackEnds` and `OwnPauseBesideASilentRackIsCorrected`.
`FollowsAStepOfAllRunningNodes` and `TwoPeersCorrectClocksThatHaveStopped` had expected a result from a minority's first samples. They now send heartbeats past the wait.
