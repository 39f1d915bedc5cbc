# An overload of all nodes is no slow node

This problem is open in 0.4.0. The two chosen rules were built, proved insufficient, and are not merged.

## Problem

A closed loop on [48 machines](../../measurements/cluster/separate-machines-0.4.0.md) suspended 11 nodes as slow. One machine shows such suspensions too, with a network namespace per node, and links whose limits differ by at most 15%.

| Cluster | Processors busy | Network delay of the median node, ms | Of the worst | Suspended as `slow_network` in 30 s |
|---|---|---|---|---|
| 12 nodes of 40 Mbit/s, closed loop | 6 to 30% | 50 to 200 | 300 to 430 | 1 |
| 6 nodes of 100 Mbit/s, open loop at 1.5 times their capacity | Mostly 15 to 45% | 10 to 60 | 100 to 160 | 1 |

The queue of an overloaded cluster collects at the node that is slowest by any margin, so its delay reaches four to eight times the median. [The guard against that](slow-nodes.md) looked only at the busy time of the other
voters. It saw no saturated link or disk, and no core that waits for a processor. In the second run, the queue then moved to a successor, and back once the node had returned.

## Options

| Option | Verdict |
|---|---|
| Predict the spare capacity of links and disks | Rejected on paper. Neither reports a utilization. |
| Suspend only at a rate that the cluster has served without delays | Rejected on paper. A degraded node first shows at the daily peak. |
| Suspend nobody while half of the other nodes are congested | Rejected on paper. On disks that often take 15 ms, no faulty one would be found. |
| Triple the baseline while they are | Chosen. A suspension then needs about 11 times the median, and a quick one 21 times. |
| Learn from a suspension that has only moved the queue | Chosen for peers that show no delay, where the two cases look alike beforehand. The successor's delay is the baseline for two minutes. |

A node is *congested* if a quarter of its recent intervals had a delay that would count against it beside idle peers. Each resource is judged by itself, so a busy host hides no faulty link.

## Costs

During an overload, a node with less than 11 times the median delay keeps its votes until it trails by 1 s. An overload without delays on the other nodes still costs one suspension every two minutes.

## Results

Six nodes of 36 to 40 Mbit/s got an open loop of 60,000 lookups/s without follower reads, on a busy machine. Three alternating runs of 30 s had 1, 2 and 3 suspensions without the rules, and 0, 2 and 2 with them.
That is no proven gain, although their unit tests pass. The last run with the rules also had four lookups that timed out. These runs were not traced.

## Why the first suspension cannot be avoided

A client with a bounded number of requests in flight queues them all at the slowest link, and the other links then carry the same rate without a delay. The controller thus sees the same rates and delays whether those links have 5% more capacity or a hundred times as much.
Only moving the load tells the two apart. A rule that never suspends in the first case therefore never suspends a node with a degraded link either. What remains possible is to learn from the first suspension, which the second rule above tried. No further attempt was made.

A second reading confirms that argument. Nodes that are [slow in turn](../../bugs/control/noisy-hosts-are-suspended-in-turn.md) now keep their votes. A link that stays the slowest of an overloaded cluster is still suspended.
