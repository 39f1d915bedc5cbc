# Confirming each slot map by a quorum of nodes

## Problem

Nodes trusted etcd unless they noticed a gap in their reads, and then guessed from *witnesses* whether their map was the newest.
[Each fix of those rules](../../bugs/control/backup-revives-old-leader.md) left a case. At `dfcd1bf`:

| Trigger | Result |
|---|---|
| etcd from a backup, one voter down, the other with an old or empty disk | A get returned the value from before an acknowledged put (real processes). |
| The same with an empty etcd and an old disk, which was the documented remedy | An unforced `restore-metadata` succeeded without the only node that had the put (real processes). |
| etcd reverted without a failed call, while the cut-off node's clock stood still | A fork took effect in 10 of 10 simulated seeds. |
| Two of five nodes die while etcd restarts | No failover within 120 s (real processes). |

A restore cannot be detected: cluster ID, member ID and Raft term stay equal, and copied files look like a restart.

## Options

| Option | Verdict |
|---|---|
| Make `restore-metadata` wait for all nodes | Fixes only the empty etcd. |
| Activate once max(2, N/2) nodes have the pending map, and collect their maps after a gap | A model had no rollback in 100,000 seeds. But its quorums can be disjoint, so it needs to notice the gap, and fails the third trigger. A pending epoch of a fork also writes entries that outrank real ones. |
| Small quorums while a node has read etcd without a gap, large ones after a gap | Not built. It keeps nearly all availability, but rests on clocks and needs the contested slots again. |
| A majority of all registered nodes | Not built. New nodes outvote those with data. With one of three long dead, no other could ever restart. |
| A quorum of the running voters for every map, changed by joint consensus (chosen) | Needs no clock, and nothing of etcd. [The rules](../../../docs/architecture.md#map-confirmation). |

Within that design:

| Question | Choice |
|---|---|
| How does a node know that a snapshot extends its map? | Epochs cannot tell: a fork's are higher too. Each map lists the stamps back to a confirmed one, usually one to three. |
| How does a pair beyond a partition fail over? | An acknowledgement stays true, so even an untrusted etcd can carry it. Without that, the promise about partitions would have ended. |
| Does a restore need terms and promises? | No. The merged map extends every branch and needs their quorums, so the fence's lists are no evidence any more. |
| Which of two branches took effect? | Disks cannot always tell, since the node that knew may be the one with the old disk. A second round per map would tell. Instead the merge is safe for both. The table catalog cannot be merged, and pays that round. |
| How many bad disks? | A third of the set, as in one rack of three. That replaced the flag for an empty disk. |

## What is no longer available, and why

Take nodes A, B and C, where any one may return with an old disk, and etcd with any earlier state. Two groups that may both continue
from one map must share a node that cannot have forgotten the other group's map. Otherwise the first group continues, acknowledges a write and
stops, and the second sees exactly what it would have seen without that.

| Available at `dfcd1bf` | Conflicts with | Now |
|---|---|---|
| Half of the nodes or more die at once, and the rest fail over. | The other half failing over | Waits for a majority. |
| A dies and B restarts at once; C continues with B. | A and B failing over from C, and B's disk being old | Waits for A. |
| A and B die at once; B returns empty, and C continues the slots that it leads. | The same | Waits for A too. |
| A is down, then B dies; C continues with A, or with a spare node that starts only then. | B continuing with a restarted C | Waits for B, on any disk. |
| After a power loss, slots whose three voters are back serve while over a sixth of the nodes are not. | A majority that consists of the absent nodes and of those with old disks | Waits for five sixths; for all but one of 4 to 7 nodes. |
| A new cluster of three places its slots although one node died right after registering. | As the second row | Waits for that node. |

`force-recover` ends each wait but the last. In the fourth row either side could have been kept. I kept the restart, because a process
that has just failed is likelier to return than one that has been down for longer. A tie-breaker would save half of the cases of exactly half of the
nodes, and lose half of those in which one of four dies while another restarts.

A forced quorum cannot be protected: the lost nodes never learn of it. If only they run, on an etcd from before, they continue.

### A second check

Another model checked each row against that condition.

| Wait | Verdict |
|---|---|
| Half of the nodes, as two equal sides | Forced for one of the two sides. Nothing prefers either. |
| Half of the nodes, as one of three racks | Not forced: only the other side has two voters of any slot. [It has ended](../../bugs/control/large-rack-takes-the-quorum.md). |
| One dies while another restarts (second and third rows) | Forced. The groups (C, restarted B) and (A, B) share only B. Refusing the latter would end the failover of three nodes. |
| The last two nodes | Forced for one of (C, restarted A) and (B, restarted C), which share only C. The second is a restart of one of the two nodes with every commit, the first needs a copy. So the choice stays. |
| A power loss | Forced while a majority may fail over: the returning nodes must share more nodes with every majority than may have bad disks. A larger quorum for failovers would lower it by as much, and stop the failover from one of three racks. |
| A new cluster | Forced for one of the first two nodes to register. [It has ended for the first](../../bugs/control/new-cluster-awaits-dead-node.md). |

`status` names the nodes that a wait is for (`QuorumWaitTest.StatusNamesTheAwaitedNodes`).

## Checks

| Check | Result |
|---|---|
| All histories of 4 maps on 3 nodes, and of 3 maps on 4 nodes | No rollback in 5,743,086 and 2,570,886 |
| 1,000 random histories of 24 maps on 3 to 7 nodes, without one rule | Rollbacks: no quorum 1,000; forked maps stored 484; restarted nodes trusted 45; no joint quorum 11; sets replaced before a confirmation 4 |
| 100,000 such histories with all rules | 12 rollbacks, each with two bad disks in a set that had shrunk to five nodes or fewer. The assumption counts per set, and the test now skips such histories. |

## Cost

200 simulated agents, seed 1:

| | `dfcd1bf` | Now |
|---|---|---|
| Failover without leases; now until the final map is published | 530 ms | 580 ms |
| etcd writes for it | 3 | 3 |
| Start | 60 ms, 11 writes | 110 ms, 17 writes |
| Idle bytes per node and second | 19,374 | 17,331, with the shorter heartbeat of this release |
| Connections per node after the start | 51 | 55 |

200 real nodes on an idle machine of 32 vCPUs, by `test_failover` of `scale_benchmark.py`. The longest delay of a slot, in three alternating runs:

| Fault | `dfcd1bf`, s | With the confirmation, s |
|---|---|---|
| Kill | 0.63, 0.50, 0.61 | 0.52, 0.54, 0.50 |
| Pause | 0.77, 0.79, 0.89 | 0.92, 0.92, 0.85 |
| Kill of the controller and etcd's leader | 0.69, 0.59, 0.95 | 0.86, 0.73, 0.93 |

The second commit also has forwarding and the resend guard. Its conditional RESP writes had 31 to 42 unknown outcomes against 2 to 4, and the whole test took 40 s
against 30. Neither difference has been traced.

## Wrong guesses

- Heartbeats first carried the confirmed stamp: 21,681 idle bytes, over the limit of 20,480. They now show only that their sender waits.
- The set first lost a node for as long as it was marked down. A flapping node of three then could not take over when another died, which
  `RejoinDelayTest` showed. A node that the controller hears now fills the set.
- That made a set with a dead node look final, so the controller could omit the step that shrinks it.

## The resulting rules in 0.4.0

### Rules

`src/control/confirmation/map_confirmation.h` implements them, without I/O or clocks.

| Rule | Planted bug |
|---|---|
| A node stores a map only if it extends the one on its disk. Each map lists its ancestors back to a confirmed one. | `store_forked_map` |
| The cores get a map only once it is *confirmed*: a quorum of each of its quorum sets has stored it, or a descendant. | `skip_map_quorum` |
| A map that changes the quorum set needs both the old and the new one. | `skip_replaced_quorum_set` |
| The sets change only after a confirmed map. | `replace_unconfirmed_quorum_set` |
| Nodes that have restarted since the last confirmed map may have old or empty disks, and need a larger quorum. | `trust_restarted_map_holder` |

`MapConfirmationTest` enumerates short histories in which etcd accepts any commit on any map. `slotkv-simulate --fault etcd_fork`
checks whole clusters, and `tests/fault/test_etcd_backup.py` real processes.

### The quorum

The *quorum set* is the nodes that have a vote and are not marked down. It therefore shrinks as nodes fail one after the other, down to two.
Running nodes without a vote fill it up to three. `slotkv cluster status --json` lists it as `quorum_nodes`.

| Nodes in the set | 2 | 3 | 4 | 5 | 6 | 9 | 200 | N |
|---|---|---|---|---|---|---|---|---|
| Quorum of nodes that have kept running | 2 | 2 | 3 | 3 | 4 | 5 | 101 | Over N/2 |
| Quorum that counts restarted nodes | 2 | 3 | 3 | 4 | 5 | 8 | 166 | ceil(N/2) + floor(N/3) |

Any two quorums share a node with an intact disk, if at most a third of the set, or one node, has an old or empty one. That
counts for each set that the cluster has had since the state to which etcd returns.

### Messages

1. The controller commits a map in etcd, and sends it along the relay tree.
2. Each node writes it to `slot_maps`, and acknowledges it to the controller. Heartbeats and failure detection use it from then on.
3. The controller answers once the map is confirmed. A node also tells each peer whose heartbeat shows that it is waiting.
4. The node gives the map to its cores.

A node that has waited for 150 ms, or 5 ms per node if that is longer, also writes its acknowledgement to etcd. The sides of a network
partition thus form a quorum together, as long as they reach etcd.

### Forks

A node that finds a map in etcd which does not extend its own fences etcd, and every node then merges its map into etcd's.
`restore-metadata` commits the result, which needs a quorum like any other map.

| Two branches | Result |
|---|---|
| One records a confirmed map that the other lacks. | The other never took effect. Only its registrations are kept. |
| Either may have taken effect. | Each slot keeps its latest activation. If the other branch has a later pending configuration, a new epoch replaces it, and seals the active voters of both. |
