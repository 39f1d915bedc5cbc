# Judging a node by its delay

## Problem

A stress test of 0.3.0 found that a moderately slow node is far worse than a dead one, and that `status` called it healthy. Each detector had a fixed threshold for one cause.

| Fault of one of three nodes | Longest wait | Why nothing noticed |
|---|---|---|
| 40% of the needed disk reads | Lookups 10.6 s | The I/O scheduler lowers its depth, so no operation spent 100 ms in the device. |
| 70% of the needed bandwidth | Lookups 8.8 s | No heartbeat was late. |
| 4% packet loss | Lookups 4.7 s | Too few heartbeats were late. |
| 60% of the needed disk writes | Updates 13 s | Writers wait for a voter that is 300 ms behind, so it never trailed by 1 s. |
| 0.2 processors | Updates 11 s | The same |

Most of each wait is in the client's backlog. A client limits its requests in flight, so the queue at the node is only tens of milliseconds long.

## Design

Each node reports its longest wait in every 100 ms for processor, disk and network. The controller divides that by the median of the other nodes, and integrates the excess over time.
This replaces the median of disk operation ages and the counts of late and lost heartbeats. The report of trailing stays: it covers a log that has stopped, which its own node cannot measure.

| Option | Result |
|---|---|
| Leaders measure the age of unacknowledged entries | Rejected on paper. It sees no lookups, and names no resource. |
| Clients report latencies | Rejected on paper. One client with a bad link could suspend a node, and RESP clients report nothing. |
| Mean latency per operation | Rejected on paper. Under a quota, hundreds of fast commits hide the one that waits for the next period. |
| Round trips of heartbeats alone | Kept for idle nodes. Ten packets per second rarely meet a loss of 4%, so each busy core also probes three of its replication links. |
| Timing the health check, every 100 ms | Rejected on paper. A CPU quota has the same period, and the check would lock onto its phase. A busy core runs a 15 ms timer instead. |

Under saturation, the whole queue collects at the node that is slowest by any margin, so a ratio of delays says nothing about capacity. Four rules guard against that:

- The processors of the other voters must stay below 95% with the node's requests. A further request is assumed to cost half of the mean, since batches grow; that factor is not measured.
- A node with 1.3 times the mean load is left to the leader balancer.
- The ends of a transfer of replicas may wait for 200 ms.
- A slot never loses a second voter, so the nodes that take over cannot be suspended in turn. Spare capacity of disks and links is not predicted: if the others become as slow, the node is no outlier any more, and returns.

## Wrong guesses

- One floor of 5 ms seemed right for all resources. The limited link delayed updates by only 25 ms at p99, and the node stayed up while lookups waited 9.6 s. The floor for the network is now 2 ms.
  A client with few requests in flight can keep the queue below any floor. Only its own choice of replicas helps then.
- The scheduler's cached time saved a clock read per disk operation. In the simulator that clock runs ahead, and 30% of the seeds lost a voter for good.
- Answering every heartbeat at once raised an idle node of 200 to 31 KB/s, above its bound of 20 KiB/s. Only nodes with writes ask for that now, and other answers state how long they were held.
- An answer may echo a later message than the request. Counting that as a loss suspended a healthy node in 1 of 100 seeds.
- A core seemed idle below 80 tasks per interval. A starved one runs fewer, and was never judged. Peer messages now count too.

## Results

The stress test's workloads ran for 33 s on four processors of a busy machine. Each cell is one run, with the slowest lookup and update in seconds. The first column precedes
the lower floor for the network. In the other two, the client also steers reads away from a slow node, so they do not isolate this change.

| Fault | Load average about 20 | About 100 | About 95, a later build | Named as |
|---|---|---|---|---|
| 40% of the disk reads | 0.93; 0.48 | 1.86; 0.70 | 0.31; 0.44 | `slow_disk` |
| 70% of the bandwidth | 9.59; 0.04 | 0.32; 0.49 | 0.07; 0.10 | Never |
| 4% packet loss | 1.32; 1.08 | 4.31; 8.22 | 1.17; 0.77 | `slow_network` |
| 60% of the disk writes | 0.50; 1.64 | 0.44; 1.46 | 0.30; 1.30 | `slow_disk` |
| 0.2 processors | 0.67; 1.12 | 0.78; 2.45 | 1.86; 1.50 | `slow_cpu` |

The runs with updates of 8.22 and 2.45 s were over 1 s behind before their faults began. The first of them dropped batches. The target of 1.5 s leaves little slack, since 0.9 s of evidence precede each suspension.

`slow_node` ran twice on an idle machine, at 400 k lookups/s, beside three other clusters on the same disk.

| Fault | Suspended after, s | Slowest update, s | Slowest lookup, s | Seconds of 5 with a lookup p99 above 1 ms |
|---|---|---|---|---|
| 60% of the disk writes | 1.39, 1.10 | 0.93, 0.90 | 0.16, 0.25 | 1.1, 0.5 |
| 0.2 processors | 1.19, 1.38 | 1.77, 0.85 | 1.77, 0.63 | 2.2, 2.0 |

The starved node misses the target for updates in one run, and that for lookups, 1 s, in both. Detection takes 1.2 to 1.4 s of that. The rest was not profiled; my guess is that
the node needs its scarce processor time to apply the map before it redirects the requests that it holds.

## Open

- Once clients steer reads away from a limited link, its queue is too short to name the node on a busy machine.
- A learner serves no lookups, so a node that lacks only read capacity is readmitted, after 3 s, 6 s and so on. Each relapse delayed lookups again, by 0.07 to 1.9 s. Holding it at the share of leaderships that it can serve would end that.
- These rules also suspended healthy nodes. [Later ones](false-suspensions.md) need more evidence.

## The resulting rules in 0.4.0

A node that answers heartbeats but cannot serve its share of the requests is *impaired*. `slotkv cluster status`, `slotkv top`,
its `/health` and the metric `slotkv_impaired{cause}` then name the cause, and the cluster does not count as healthy.

| Cause | Condition | Remedy |
|---|---|---|
| `file_system_full` | Its files cannot grow, and live data has reached their capacity. | Free space in the file system. |
| `disk_full` | A partition has reached its share of `disk`. | Raise `disk`, add nodes or delete keys. |
| `index_full` | A partition's index has reached its share of `memory`. | Raise `memory`, add nodes or delete keys. |
| `slow_cpu` | Its serving threads wait for a processor, or are saturated. | Check CPU limits and other processes. |
| `slow_disk` | Its lookups or commits wait for the disk. | Check or replace the device. |
| `slow_network` | Its round trips to most peers exceed their minimum, because of queues or losses. | Check its link. |
| `trailing` | Its log lacks an entry that two voters had a second ago, although writers wait for it while it makes progress. On saturated processors or in a reconfiguration, that must last for 12 s. | Check its network and CPU. |
| `stuck_slot` | A write has timed out on it in the last few seconds. | Its `/health` names the slot. Check that slot's nodes and etcd. |

A node is *slow* if its longest wait for a resource, in each 100 ms, keeps exceeding the median of the other nodes.
That median counts as at least 5 ms, or 2 ms for the network.

| Wait, relative to the median | 7 times or more | 5 times | 4 times | Below 3.8 times |
|---|---|---|---|---|
| Slow after | 0.9 s | 2.3 s | 14 s | Never |

These times hold under a high load: in the last 10 s, some node has served 5,000 reads or 1,250 writes per second for 3 s,
or a write has just waited for 0.5 s. Otherwise a wait of
400 ms or more must last for 2.1 s, one of 100 ms for 8.5 s, and one of 25 ms for 34 s.

A wait does not count while the node:

- has no vote;
- reconfigures 512 or more slots, and for 2 s afterwards;
- serves 1.3 times the mean of the requests per core;
- transfers replicas, unless it waits 200 ms or more under a high load.

A slow node is not suspended if that would saturate the processors of the others. It is then named after 12 s.

For every cause but the last, the controller *suspends* the node if each of its slots has two other voters that do not
share the problem. Those two then serve the slot, and puts wait about a second for that change. A full node keeps its votes,
and puts are refused, if another voter is at least 95% full. Two nodes that trail each other, as the ends of a link that drops large
packets do, also keep their votes, and are named after 12 s. Their slots then depend on the third voter.

A suspended node still receives the writes. It votes again once it has kept up with them for about 5 s. That time roughly
doubles with each repetition, up to about 3 minutes. A node that was slow gets its leaderships back in eight steps, one per second, and is
suspended again after 0.4 s of delays. Trailing alone extends a suspension by at most 8 s; the node then
catches up like any learner, which may slow writers down. A suspended node also votes again if a slot needs it. After `repair_delay`, its replicas
are rebuilt on other nodes.
