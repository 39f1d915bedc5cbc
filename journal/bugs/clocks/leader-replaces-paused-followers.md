# A leader replaced two paused followers, which then answered a get

**Found by** the author of the [witnesses](../../decisions/clocks/joint-pauses.md), and reproduced on real processes in 16 of 20 runs.

**How it showed.** The clocks of both followers of a slot and of a client stopped together, as on one host. The leader replaced the two and overwrote a key. The three resumed, and the client read the old value.

**Cause.** The old leader's answer alone completed a seal. Only a timeout of 2 s ended the reads of the followers, and each was the other's witness.

**Fix.** A seal needs one of the two followers: its answer, its vote in the new configuration, or the restart of both, one with its disk. That is the rule which already held for a leader and a follower.
The wait of 2 s and the twelve anchors per connection are gone. A session still ends 2 s after the leader's last heartbeat, by the clocks of both followers, which limits the harm of a forced recovery beside running nodes.

**It also fixed the gets that waited for a failover.** A leaderless read now needs no clock. So it serves a client that reads rarely or has only written, and `read_mode = "confirm"`. An [earlier fix](earlier-witness-pause-hides-joint-pause.md) of that had to be undone for lack of this rule.

| Rejected | Why |
|---|---|
| A refused connection proves that a follower has exited | A firewall refuses connections too. |
| The restart of one follower with its disk suffices | It may be a copy of the directory, while the original is paused. One old disk is within the assumptions. |
| A third witness outside the slot | It only raises the count of nodes on the host by one. |

**Cost.** A slot that loses both followers within one failover, or during an outage of etcd, stops until they return or `force-recover` runs, which then loses nothing. It used to get a copy on a spare node after about 3 s.
The same two nodes are almost always the leader and a follower of other slots, which already needed that remedy. I expected half as many stopped slots more, for the same time. An independent model tester stopped two of five nodes, and counted 6,250 to 6,554 against 1,639 to 3,277.

**The rule had a hole,** which a run of all tests showed. Two followers that returned empty caught up as learners. The next seal then took their logs for kept disks, so their slots recovered at random: `test_surviving_replica_serves_only_after_force_recover` failed in 4 of 4 runs. The seal now discounts a node whose process started without a slot map, and that test passed 12 of 12. Such a node counts again after its next restart.

**Tests.** `test_client_that_pauses_with_both_followers_reads_no_stale_value`, `test_first_get_of_a_client_needs_no_failover`, `LeaderThatOutlivesBothFollowersAwaitsOneOfThem`, and the planted bug `replace_both_followers`.
