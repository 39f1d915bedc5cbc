# What the simulator of 0.4.0 injects and checks

## One run

Each seed draws its own cluster, workload and subset of faults. Nodes have 1 or 2 cores, about 4 MiB
of memory and disks of a few hundred KiB, so cleaning is continuous. Faults begin during 3 to 15 s, overlap, and last up to 25 s.

| Area | Faults |
|---|---|
| Clocks | Rates off by 5%; wall-clock skew, and jumps of up to 5 hours; pauses of a machine that stop its clocks; only with `--fault`: `jump_of_all_wall_clocks`, `frozen_clocks_and_crash`, `short_freeze_and_crash` and `reboot_of_all_nodes` |
| Processes | Crash; power loss; either during a disk operation or on all nodes; shutdown; pause of a process or one loop; a second process with the same node ID; loss of a machine until the final checks |
| Network | Isolation, splits, one-way partitions, resets, black holes, delay and segment loss on one machine or all; loss, duplication and reordering of single peer messages |
| etcd | Outages, with `--fault etcd_outage_during_move` also before an activation; round trips of up to 1.6 s; a full quota; lost requests and replies; transactions that execute after their timeout; loss or rollback of its data, followed by `restore-metadata`; with `--fault etcd_fork`, a rollback that lets a second group of nodes continue from the same map |
| Disks | Stalled, slow, full, failing, empty, old and corrupt; writes that succeed and change nothing; a restart on a copy of the running node's files |
| Administration | `move-slots`, `rebalance`, `cancel`, `drain`, `remove-node` |

In 60% of the seeds, the native clients and some RESP clients read from followers. In about 18%, the nodes
differ in their memory and in their limits on uncommitted entries, and in 7% most single entries exceed that limit. In 3%, a client
writes one slot as fast as it commits. In 7% most values are only on flash, where their records get corrupted. In 30% the
caches borrow memory and lose it again, and in under 1% a mass deletion makes the index compact itself.

2% of the seeds have *leader outages* instead of these faults. Three clients read and write one key every few milliseconds,
while each link of its leader fails at a time of its own, or both followers are cut off together. The first outage is a plain
failure of the leader, during which every get must succeed within 50 ms.

20% of the seeds have *a shared host*: the clocks of one client and one node stop together, and those of no other node stop.

One node at a time has a disk that lost data; the next such fault waits until it is a voter again. In 4% of the seeds the
workload exceeds the disks, and in 3% the index.

## Checks

- Every key is linearizable, and every value is whole and belongs to its key. A refused write never
  takes effect. `MSET`, `MGET` and `DEL` of several keys are atomic.
- In half of the seeds the nodes forward RESP commands. In a quarter of those, a client also checks that its pipelines keep their order and that `SCAN` misses no key.
- A scan returns no key twice. Its entries, and the keys that it omits, are checked as gets.
- Half of the seeds add conditional writes and expiry to the history. No key expires over 3 ms early, beyond the drift of the clocks, and none
  returns. It may be late only by what the faults in its life explain (`ExpiryTolerance`), and a wall clock explains nothing.
- In 15% of the seeds, clients create tables, take imports over and drop the tables. No write commits after a takeover or drop has returned,
  no row that was written reads as absent, and none remains. A fifth of these seeds begin with *catalog faults*: a node that gets no map or catalog,
  and power losses just after a batch has left the map.
- In 5% of the seeds, two consumers read the changes of all slots and take cuts, whose requests are delayed. They must get each write once and in order, and each cut must be one point in time.
- No process exits with an error, unless it was replaced, ran while its disk failed or was being corrupted, or lacked
  space while its file system was full.
- With `--fault none` and enough space, no leader resigns because its followers refuse an entry.
- Unless the nodes are full, every slot regains three voters within 30 s of the last fault, while the workload continues. A hot slot
  does so within 20 s of a further restart.
- After the faults, every key is readable and writable and the cluster settles, each within 30 s. The
  keys are read again after a further crash, or a power loss of all nodes.
- In 15% of the seeds one fault occurs at a time, and every native call must succeed within 4 s. These seeds draw from
  all faults of one machine, and 30% of their faults last at least 15 s. A lost machine's replicas must be rebuilt if the
  cluster has another node for them and a short `repair_delay`. These seeds never cut only a client off from a node: no node can
  detect that, and none forwards writes.

The simulator has one thread, so it cannot find data races.

`make test` runs seeds 1 to 3,000; `make test-asan` runs seeds 1 to 120.
