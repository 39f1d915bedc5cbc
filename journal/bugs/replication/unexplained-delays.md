# Five delays that had no explanation

Three were seen in earlier fault runs, and two by independent model testers. I repeated each with a tester's harness: four nodes in their own network namespaces, three etcd members,
and about 20 recording clients, all on four CPUs of a busy machine. The harness reports a native call that takes over 0.5 s. No history of today's code had a violation.

| Observation | Today | Explanation |
|---|---|---|
| [A request took 1.9 s](../../decisions/tooling/fault-harness.md) while a node was only cut off from etcd | It does not repeat: no delay in 13 cuts of a settled cluster. In 6 cuts of the controller during a move, two had 0.7 s. | Not proven. A controller without etcd loses its role after 1 s plus 0.6 s, and a pending epoch used to wait for that. It now [serves after 0.6 s](etcd-outage-during-reconfiguration.md). But 12 such cuts of 0.2.0 had no delay either. |
| [Failovers of 2.4 to 3.9 s](../../decisions/replication/replication-protocol.md) with two clusters on one disk | At most 1.0 s in 6 kills. With random delays of up to 0.3 s on every node's disk, 1.0 to 3.0 s in 6. | A failover stores two maps and an entry, one after the other, so a slow shared disk is enough. That matches the earlier guess. |
| [A scrub found damage after 11.7 s](../../decisions/replication/corrupt-last-replica.md#the-late-scrub), with a period of 5 s | It repeats: 11.6 s. Passes took 11 to 14 s on saturated CPUs, and 4.8 to 5.2 s without clients. | The scrub has the lowest priority, and each of its delays starts after the previous step, so a pass takes the period plus all waiting. It ran at 3 MB/s of records. I did not separate the wait for the CPU from the limit on its reads. Unsealed segments no longer matter, since a pass seals them. |
| A power loss of all with one empty disk delayed calls by 7 to 8.4 s | 3.7 to 4.9 s in 9 trials, against 1.9 to 3.1 s with intact disks. | The figure includes the downtime and a staggered start, 0.6 to 0.9 s here. Slots of the empty node need [up to three configurations](cold-start-awaits-empty-voter.md), and each waits out a lease of 750 ms. The rest is CPU time for 16,384 slots. |
| Overlapping faults in a migration delayed calls by 10 s | Fixed | [The rejoin delay](../control/rejoin-delay-keeps-slots-stopped.md), on top of the time for which two voters had failed. |

The later lease waits of a cold start are probably unnecessary, since the support that they await went to a process that never served. I left them: they decide whether a read is stale, and would save 1.5 s.

## A client port that drops replies

Nothing fails over, and the slots of that node stay unavailable to the clients that are affected. The node and its peers are healthy by every measure that they have. Unacknowledged replies look the
same as clients that have died or are cut off. A failover on that evidence, or on a client's report, would let one rack of clients remove the nodes one after the other. So clients must
reach every node; `cluster drain` moves the slots off one that they cannot reach. `lose_replies` in the fault tests shows that no answer is wrong meanwhile.
