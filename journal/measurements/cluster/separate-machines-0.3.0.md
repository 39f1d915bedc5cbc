# Release 0.3.0 on 3 to 200 machines

The write path, the replication streams and the client's routing have changed since 0.2.0, whose rate per node was the same on 3
and 48 machines. These runs repeat that measurement, and add faults at peak load and a cold restart. [Scaling](../../../docs/performance.md)
has the figures. They found no wrong answer, crash or long stall. They did find that **the rate per node now halves from 3 to 48 nodes**.

## Method

The clusters of 3, 12 and 48 nodes ran 4c7ddc6, and the 200 nodes ran 3b75cad. Each node had `cores` 1, `memory` 512 MiB and `disk` 2 GiB, in 3, 4, 4 and 10
racks. All rows were in memory. The three sizes used the same machines in turn, with the same keys in flight per node, and lookups-only runs
alternated with mixed ones. The sizes did not alternate, so a drift of the hosts' speed over the four minutes would appear as an effect of size.
The 124% of 12 nodes shows how large such effects are: one cluster of 3 nodes ranged from 34 to 158 k lookups/s per node between its runs.

Servers of 1 vCPU were tried first, so that the 48 could become part of the 200. One of three had 32% steal time, and the cluster reached
55 k lookups/s per node with updates. Its longest update under the same faults took 3.5 s, and its cold restart 3.0 s idle and 11.4 s under
clients. A batch waits for its slowest node, so such machines would have measured the hosts.

## The loss on 48 nodes

The first guess was one slow machine, since the slowest clusters of 3 also had about 57 k. It was wrong: no server was out of processor time (the least idle had 14%), and
release 0.2.0 was faster on the same machines. Each cell is one run of 3 s with 15 clients and the generator of 4c7ddc6, with 0.2.0 first.

| Servers | 0.2.0 | 4c7ddc6 |
|---|---|---|
| Lookups only, k/s per node | 113 | 87 |
| With updates | 85 | 53 |
| With updates and `--follower-reads off` | 89 | 71 |
| Update batch p50, ms: default / off | 63 / 54 | 120 / 93 |
| Steal time of the server with the median idle time | 6%, 9%, 13% | 10%, 12%, 5% |

The second guess was that the default client chooses among replicas, which makes writes wait for invalidations. That was wrong too: it does not
choose above 20 keys per node. Two explanations remain, and neither is verified.

- A batch takes over 30 ms here, so the client takes a busy node for a silent one, probes it and repeats its gets at a follower. 2fd358e limits
  the probes. With that commit, 200 nodes served 1.8 M lookups/s by default and 2.2 M with follower reads off, but the clients of those
  runs began up to 2 s apart.
- The rest, 71 against 89, would fit more packets per update between the nodes, since the tunnels' cost is per packet. Packets were not counted.

Five servers of 4 vCPUs, with one serving core each, then alternated between the releases under one client of 8 vCPUs. The generator was that of
f4619975, again with 33 keys per message. Cells give the three runs of 3 s.

| Servers | 0.2.0 | f4619975 |
|---|---|---|
| Lookups only, k/s per node | 95, 103, 114 | 74, 103, 107 |
| With updates | 86, 49, 100 | 81, 105, 64 |
| With updates and `--follower-reads off` | 57, 79, 92 | 91, 100, 80 |
| Loading, k updates/s per node | 34, 34, 38 | 44, 43, 51 |
| TCP segments that servers send per lookup, with updates | 0.62, 0.62, 0.60 | 0.59, 0.59, 0.61 |

On five nodes, no loss stands out from the noise, which is larger than the effect in question. A node has 4 peers there and many more on 48 machines,
so this does not settle either explanation. The 48 machines were not measured again.

## Faults

The recorder's longest gets were 0.74, 0.13, 0.15 and 0.32 s for its client that reads from all replicas, and 0.84, 0.70, 0.12 and 0.26 s for its other native
clients. On large clusters it seldom asks the one failed node, so the generators' batches, each of which reaches every node, are the better measure.

One `cluster verify` of 12 nodes has no result, because the schedule stopped its servers first. One node logged a stalled disk once, and was not marked down.

## Cold restart

All 200 nodes and etcd were killed, and started together 2 s later. The first start of that cluster had taken 3.7 s.

| Clients | Seconds until healthy | Log lines that mark a node down / up |
|---|---|---|
| None | 5.0 | 1 / 1 |
| 32 threads in an open loop, and the recorder | 8.2 | 44 / 23 |

The cluster then stayed healthy. The slowest request took 8.9 s, which includes the 2 s without processes, and none failed. About 23 nodes were
still marked down for a second under clients, which probably explains part of the difference.

## Figures of release 0.2.0

These were measured on other machines of the same kind. Their power losses, partitions, slow disks and 3,400 clients were not repeated at these sizes.
[The recorded check](recorded-check-0.3.0.md) has most of those faults on five nodes.

### Throughput

The same 48 servers of 2 vCPUs and 16 clients of 6 vCPUs form 16, 4 or 1 clusters. The load is a closed
loop of uniform keys, at 33 keys per message. The round trip is 1.3 to 2.3 ms, and one connection carries
0.7 to 1.7 Gbit/s. Cells give thousands of lookups per second and node, as the median and range of three runs of 5 s.

| Nodes | Batch | Lookups only | Efficiency | With one update per 15 lookups | Efficiency |
|---|---|---|---|---|---|
| 3 | 100 | 168 (158-169) | 100% | 131 (127-136) | 100% |
| 12 | 400 | 174 (168-178) | 104% | 123 (122-125) | 93% |
| 48 | 1,600 | 169 (167-172) | 101% | 131 (123-136) | 100% |

These show that nothing in slotkv slows with the cluster at this rate, which is far below a core's peak.
201 nodes served 5.9 M lookups/s (5.6-6.0) with updates, to 16 clients of 4 vCPUs. The clients limited
that run, so it gives no efficiency.

### Faults

Longest delay in seconds. In these three runs each history was linearizable, no native request failed, the
main job got no wrong answer and read back every row, and the replicas were equal.

| Nodes | 12 | 47 | 200 |
|---|---|---|---|
| Round trip, ms; Gbit/s of one connection | 1.2; 1.9 | 1.3-2.3; 0.7-1.7 | 2.2-2.6; 1.1-1.3 |
| Main job, k lookups/s | 100 | 480 | 48 |
| Recorded operations | 488,272 | 185,358 | 227,392 |
| Power loss of a node | 0.87 | 0.77 | 0.39 |
| Power loss of a rack, which returns with empty disks | | | 0.77 |
| Partition of a node, both ways / one way | 0.91 / 0.86 | | |
| Partition of a rack | 0.89 | 1.03 | 0.84 |
| A destroyed machine, and its repair | 0.69 | 0.93 | 1.09 |
| One disk at 50 operations per second | 0.48 | | |
| The same, with a power loss of another node | 1.15 | | |
| One disk at 10 operations per second | | 2.29 | 0.62 |
| 30% packet loss at one node / 2% at all | 1.07 / 0.23 | | |
| Rebalance onto new nodes | Under 0.1 | | Under 0.1 |
| Move of 1,000 slots to one node | | 1.15 | |
| Power loss of all nodes / and of etcd | 2.9 / 4.0 | | 15.3 |

200 machines were healthy 8 s after their first start. In a further run, 3,400 native clients read from 200
nodes of 1 vCPU, at 100,000 lookups/s in all, through the pause of one node and the power loss of another. No
request failed, and the longest delay was 0.87 s.
