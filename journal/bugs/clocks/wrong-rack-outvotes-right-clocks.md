# One rack with wrong clocks made the other racks delete keys

**Found by** an independent model tester of the clocks. Four of ten nodes, one rack of three, were two hours ahead. The nodes with right clocks
reported theirs as wrong, and deleted 1,815 of 3,000 keys with an hour to live.

**Cause.** A node takes the median of its heartbeat peers. By the rack rule nearly all of them are in the other racks, so the larger of those two
won. With an odd number of peers, a tie also went against the node's own clock.

**Fix.** A node that hears two other racks gives each one vote, the median of its nodes, and votes for its own rack itself. An even split of over a
minute is a dispute, in which no key expires. A smaller one still follows the peers: drifting clocks form such groups, and refusing writes is then worse.

Another model tester then stopped the only node of the third rack. The vote fell back to nodes, and the wrong rack won. A node that has once heard two
other racks now keeps voting by rack, and the previous median stands in for a silent one (`WrongRackKeepsOneVoteWhileAnotherRackIsSilent`).

Weighting each sample by the size of its rack would estimate the median of the whole cluster. But a node that hears nobody of its own large rack
would then outvote all others alone.

**Cost.** While the clocks are split evenly, writes with an expiry time are refused.

**Tests.** `ClusterClockTest.WrongRackHasOneVoteAlthoughItHasMostPeers`, `TwoOtherRacksOutvoteThatOfThisNode` and `TieIsDisputed`.

The median has since been replaced by [the bounds of a quorum](../../decisions/clocks/clock-quorum.md).
