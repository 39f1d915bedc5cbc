# A recorded check of release 0.3.0 on separate machines

The fault tests run on one machine, where a killed process loses no completed write and all nodes share a clock. This check
took the promises from the README and `docs/`, and tested them on six virtual machines. Its author, a model, wrote none of the
product's code. No run found a wrong answer or a crash. The last one, on the final code, had [one long outage](#an-outage-after-the-power-loss-of-all-machines).
An earlier one had [a stall](#lookups-stall-while-a-node-rejoins) whose cause [was found later](../../decisions/replication/rejoin-stalls.md#a-saturated-disk).

## Results at f4619975

One run of 392 s used the machines and settings of the [earlier runs](#method-of-the-earlier-runs), with etcd on all five servers. Partitions were
`nftables` rules, and each expiry window was widened by 50 ms. The cleaner ran throughout, and 9% of the lookups missed the cache.

| Load | What it sent |
|---|---|
| `slotkv-record` | Native and RESP operations on 2,112 keys |
| Two asyncio processes, one with the default `follower_reads` and one with `"off"` | Gets, and bursts of four concurrent puts or deletes, on each of 12 keys |
| `slotkv-bench`, 700,000 keys | 75,000 lookups/s and 25,000 updates/s, a tenth of them deletes; Zipf 0.7 |
| `slotkv-bench`, 30,000 keys of 40 bytes | 6,000 lookups/s from all replicas and 2,000 updates/s, half of both on one key |
| `slotkv-bench`, 200,000 keys, for 40 s | A closed loop, which added 70,000 lookups/s and 23,000 updates/s |

The history has 2,423,720 operations, and the generators verified 32.9 M lookups beside 10.9 M updates. `slotkv-check` rejected a copy of one
key's history in which one get had been given an older value.

| Promise | Result | Evidence |
|---|---|---|
| An acknowledged write survives | Held | All 930,000 keys were right at the end, after a power loss of all machines and the loss of one disk. |
| Each key is linearizable, also at followers and without a leader | Held | 2,124 keys, none violated or undecided |
| Deletes and expiry are final | Held | 174,957 recorded deletes and 17,094 expiry times |
| Conditions are atomic | Held | 44,393 operations with a condition, an expiry time or another option |
| A refused write has no effect, and an unknown one at most one | Held | 3,397 failed operations and 4,885 of unknown outcome, gets included |
| One owner accepts writes | Held | Clients on both sides of a partition used the same keys. |
| Through a single failure, a migration or a rolling restart, a native client sees no error | Held | Every recorded native operation that failed was in flight during the outage. |
| A failover or migration takes a few seconds at most | Held | At most 1.2 s in the history; 1.3 s in the generators' worst p99 of a second |
| A native client's gets do not wait for a failover | Partly | They [waited](#gets-that-waited) in two cases. |
| Lost replicas are rebuilt | Held | Each slot regained three voters after each fault, and the replicas of 861,426 keys were equal. |
| A node never serves from missing files | Held | A node with an empty `identity.json` refused to start. |

A figure is the slowest recorded native operation from one fault until the next, so it includes the rejoin. Gets are those of the
clients that read plain keys and may use followers.

| Fault | Get, s | Write, s | Leaderless sessions |
|---|---|---|---|
| None, for 8 s | 0.09 | 0.19 | 162 |
| Kill, and a restart after 5 s | 0.11 | 0.95 | 256 |
| Pause of 5 s | 0.12 | 0.88 | 185 |
| 16 pauses of 20 to 300 ms | 0.14 | 0.34 | 300 |
| A node is cut off both ways | 0.06 | 0.86 | 149 |
| Its outgoing packets are lost | 0.12 | 0.96 | 151 |
| Its incoming packets are lost | 0.11 | 1.13 | 306 |
| It is cut off from its peers, but not from clients | 0.88 | 1.15 | 312 |
| It is cut off from its peers and from one client, twice: that client / the others | 0.06 / 0.81 | 0.95 / 0.98 | 350 |
| It is cut off from one client for 5 s, and from its peers for 4 x 150 ms: that client / the others | 4.83 / 0.24 | 5.01 / 0.28 | 263 |
| Silent power loss of a node | 0.08 | 0.92 | 201 |
| Return with a directory that is 160 s old | 0.38 | 0.85 | 276 |
| Return with an empty directory | 0.08 | 0.87 | 52 |
| Silent kill of the controller and etcd's leader | 0.12 | 1.18 | 67 |
| A move of 5,001 slots, whose target is killed | 0.70 | 1.12 | 101 |
| Rebalance | 0.11 | 0.22 | 81 |
| Rolling restart | 0.10 | 0.20 | 85 |
| Kill, and a restart after 8 s, with the closed loop | 0.16 | 0.93 | 142 |
| Power loss of all machines; no availability is promised | Timeouts | Timeouts | 9 |

The new code paths ran. `INFO` counted 3,473 leaderless sessions. Kernel uprobes on the unchanged binary counted 239 calls of
`FollowerCommitter::ForwardEntries`, 230,710 of `WriteAdmission::AppendPutRun`, which absorbs puts, and 37,363 of `SequentialReplayer::SendEntries`.

### An outage after the power loss of all machines

The script had restored the old directory with `cp` and no `sync`. Over 200 s later, the power loss left the two files that a node never rewrites
empty. That node refused to start, and named the file and the remedy. This was the script's mistake.

The outage that followed is the design's: the 9,830 slots of that node stayed unavailable, although their other two voters had restarted with intact
disks. The node was emptied and started 118 s after the power loss, and every slot had three voters 3.7 s later. So after a power loss of all
machines, **one machine that does not return stops its slots until an operator acts**. `status` named the node that was down. It also said that
each other node "refuses puts", which hid the cause among four other lines.

### Gets that waited

- A leader that is cut off from its peers but not from a client held that client's gets until the failover. It presumably
  answers the client's probes, so the client never turns to the followers. A client that was also cut off from it waited 0.06 s.
- Gets waited 0.7 s when the target of a move was killed. The cause was not established.

One generator's lookups also reached 0.8 s when a node's incoming packets were lost. A client that alone could not reach a healthy leader waited
for the whole 5 s, since no failover occurs then.

### Rejoins and sessions

The stalls of the earlier runs did not recur, but fewer lookups read flash here. With the closed loop, a node that had been absent for 8 s needed
22 s until every slot had three voters, against a target of 18 s. Without it, an absence of 5 s took about 4 s.

About 20 sessions per second start without any fault, because these loaded machines are often silent for 25 ms. Their cost was not measured.

## Method of the earlier runs

Five nodes had 4 AMD EPYC vCPUs each, and three of those machines also ran etcd. The clients shared a sixth with 8 vCPUs, and so one
clock. The nodes were release builds with default settings, so `read_mode` was `client_clock`. With `memory` 192 MiB, `disk` 900 MiB
and about 550,000 keys per node, the cleaner ran throughout and about a fifth of the lookups read flash. A power loss dropped unsynced
writes in the page cache, etcd's too. The network was tunnelled through the nodes' own CPUs, which were about 85% used, and a batch took
10 to 60 ms without a fault. The times below are therefore not those of a real network.

| Load | What it sent | Check |
|---|---|---|
| `slotkv-record` | Native and RESP operations on 2,112 keys, with conditions, expiry, follower reads and clients that never refresh their map | `slotkv-check` |
| Three Python processes: default, `all_slots` and asyncio | `get_rows` and `put_rows` over several of four tables, deletes, and times to live of 1 to 120 s, on 27,016 rows | `slotkv-check`, and every element of each row |
| `slotkv-bench`, 900,000 keys | 75,000 lookups/s and 25,000 updates/s, a tenth of them deletes; Zipf 0.7 | Each answer, then `verify --state` |
| `slotkv-bench`, 60,000 keys of 40 bytes | 20,000 lookups/s from all replicas and 2,500 updates/s; values of 24 to 3,000 bytes | The same |

`slotkv cluster verify` ended each run. The machines' wall clocks agree only within tens of milliseconds, so each expiry window was
widened by 50 ms. For the 2,992 of 21,025 expiry times that could span a clock step, or a change of leader under skew, the window was widened
by 601 s. Such a key could expire at any time, but could not return.

To show that the check can fail, one operation of a key's real history was changed to a stale, lost, torn, deleted or expired value,
a refused put that took effect, or a false outcome of a condition. `slotkv-check` rejected all 20 mutants of each kind.

## Results at 07cd52e

The run took 360 s. It recorded 1,019,167 operations, and the generators verified 34.2 M lookups beside 9.9 M updates.

| Promise | Result | Evidence |
|---|---|---|
| An acknowledged write survives | Held | All 960,000 keys were right at the end. |
| Each key is linearizable, also at followers | Held | 29,128 keys, none violated or undecided |
| Deletes and expiry are final | Held | 82,486 recorded deletes and 21,025 expiry times |
| Conditions are atomic | Held | 41,145 writes with a condition, an expiry time or another option |
| A refused write has no effect, and an unknown one at most one | Held | RESP clients had 1,893 failed operations and 648 of unknown outcome, gets included. |
| One owner accepts writes | Held | Clients with old maps still reached the partitioned nodes, and their histories are linearizable. |
| A native client sees a delay and no error | Held | No native or Python operation failed. |
| A failover or migration takes a few seconds at most | Held | At most 3.0 s, in the next table |
| Lost replicas are rebuilt, and a full or slow node is suspended | Held | The cluster became healthy after each fault, and the replicas of 882,119 keys were equal. |

A figure is the slowest recorded native or Python operation from one fault until the next, so it includes the rejoin.

| Fault | Get, s | Write, s |
|---|---|---|
| Silent power loss of the machine with the controller and etcd's leader | 1.11 | 1.10 |
| Power loss of a node | 1.44 | 1.42 |
| Pause of 7 s | 1.02 | 1.00 |
| A node is cut off from its peers, but not from clients | 0.52 | 1.04 |
| Its packets to its peers are lost | 1.27 | 0.99 |
| Its peers' packets to it are lost | 2.17 | 2.33 |
| Bridge partition of 10 s | 0.71 | 1.14 |
| A disk is limited to 30 operations/s and 2 MiB/s | 1.97 | 2.00 |
| Return with a directory that is 160 s old | 2.97 | 2.93 |
| Return with an empty directory | 0.89 | 0.90 |
| The file system fills during a copy, and the node restarts on it | 1.43 | 1.21 |
| Two wall clocks step by +300 s and -300 s | 0.06 | 0.09 |
| Power loss of one of those nodes | 0.86 | 0.86 |
| A move of 5,001 slots, whose target loses power | 0.95 | 1.02 |
| Rebalance | 0.10 | 0.25 |
| Two nodes are cut off from three and from etcd's quorum for 6 s; no availability is promised | 5.63 | 7.00 |
| Power loss of all machines for 3 s; no availability is promised | 5.48 | 5.58 |

## Earlier runs

Each passed the same checks.

| Commit | Faults | Lookups/s of the first generator | Recorded operations | Generators' operations | Slowest, s |
|---|---|---|---|---|---|
| 0454087 | Those above | 30,000 | 1,348,200 | 22.5 M | 1.46, without the last two faults |
| 4c3aae3 | About 50 random ones, 3 s apart, with packet loss, SIGTERM and four power losses of all | 75,000 | 694,635 | 32.8 M | 5.22 |
| fc79ae8 | A full file system with power losses; a slow disk while another node loses power | 75,000 | 528,320 | 19.5 M | 1.40 |
| 9ed9bc9 | About 30 random ones, 4 s apart, with three power losses of all after which one disk was empty | 135,000 | 603,694 | 46.0 M | 6.66 |

The random faults overlapped the recovery from earlier ones. At 4c3aae3, 22 native updates ended with an unknown outcome.

The first attempt at a full file system tested little: it was filled after the node had caught up, and the node never became impaired.
Later runs left an empty node 220 MiB, which is less than its replicas need.

## Lookups stall while a node rejoins

Four of the figures above (1.44, 1.27, 2.33 and 2.97 s) come from the node's return and not from its failure. For up to 5 s the generators'
*mean* lookup took 0.6 to 2.6 s, while their updates, which have their own connections, took at most 0.35 s. The recorder's clients
send both on one connection, and their writes waited too.

The first guess was a regression by the [last two fixes](../../decisions/replication/rejoin-stalls.md). It was wrong. Three rejoins after 8 to 10 s were repeated on
each side of those fixes, once each and on the same data:

| Commit | Mean lookup in the worst second of each rejoin, s |
|---|---|
| 07cd52e | 1.85, 0.67, 1.50 |
| 9ed9bc9 | 3.11, 1.02, 1.90 |

In the worst of these, one core had nearly all reads of a surviving node. It fell from 23,000 to about 4,700 keys/s for 3 s, while the catch-up
raised that node's disk reads from 45 to about 95 MB/s. The core was 50% busy, and nothing was refused. The other nodes' reads fell with it, since
every batch waited for that node. So the connections seem limited by a wait and not by CPU time. A connection that pauses for each held read
would explain that, but this was not verified. At 30,000 lookups/s, no rejoin delayed an operation by more than 1.2 s.

That comparison reused the recorded keys, which `slotkv-check` requires to be absent at first, so it rejected the histories. They pass without the
64 conditional keys and without each key's answers before its first write.

## Smaller observations

- During a bridge partition, `status` reports unavailable slots although clients are served.
- The controller logged `retargeting N replicas for which their nodes have no room` 215 times in 28 s for one full node.
- In one of the saturating write loads before a run, a node was suspended as `trailing` for about 5 s without any fault.

## Not tested

- Torn sectors and a device's volatile cache: the power loss kept completed `O_DIRECT` writes, so it cannot show a missing sync of the log.
- Stopped or drifting monotonic clocks, and the read modes `lease` and `confirm`.
- Corrupt records, the loss of etcd's data, the repair after `repair_delay`, `drain` and `force-recover`.
- TLS, scans, the bulk commands, and an upgrade from 0.2.0.
- Large data, and runs longer than seven minutes. [Larger clusters](separate-machines-0.3.0.md) had only pauses, kills and cold restarts.
- On the final code: full or slow disks, bridge partitions, clock steps and tables, which only the earlier runs had.
