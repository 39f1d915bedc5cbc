# Warm caches after a failover or a restart

## Problem

A failover took 0.85 s, but at 1.5 M lookups/s the latency stayed above 1 ms for 8 to 13 s. Followers cached nothing, although
they had the memory, so the new leaders read every row from flash. A rolling restart left the hit ratio at 0.73.

## Followers

A replicated or copied value is cached in a third queue beside those of S3-FIFO. Such a *standby* value takes only free
memory, and the queue is emptied before any other value is evicted. A value that was hit moves to the main queue instead,
so a change of leader needs no pass over the cache. With one queue for all values, a node whose own rows fit but whose
three replicas do not would have kept a third of the memory for its own rows after a load.

Busy microseconds per update, summed over three replicas, at 100,000 updates/s. The means differ by 5% and 9%,
which is less than the spread of the runs.

| Followers cache | Zipf 0.99 | Uniform |
|---|---|---|
| No | 11.1, 11.4, 10.9, 9.9 | 12.8, 13.0, 11.2, 10.5 |
| Yes | 10.2, 11.1, 11.7, 12.6 | 11.7, 14.1, 10.1, 15.6 |

### When memory is short

The plan was to give followers a share of the cache for the leader's hottest rows. `slotkv-microbench
--benchmark_filter=Takeover` offers the next leader's cache one in N of the lookups, which then compete with its own rows.
The cache holds an eighth of the rows that the node leads.

| N | Approximate share of the cache | Steady hit ratio | Misses of the first 1,000 lookups of the new rows | Of 10,000 | Of 100,000 |
|---|---|---|---|---|---|
| **None** | 0 | 82.36% | 659 | 5,136 | 39,638 |
| 256 | 0.5% | 82.34% | 570 | 4,835 | 38,872 |
| 64 | 2% | 82.26% | 469 | 4,520 | 38,199 |
| 16 | 7% | 81.95% | 366 | 3,716 | 34,872 |
| 4 | 23% | 80.79% | 301 | 2,924 | 28,461 |
| 1 | 50% | 77.39% | 231 | 2,294 | 22,764 |

The guess that a small share would do most of the work was wrong. A hot row that is missing costs one flash read, however
often it is then hit. A share of 7% saves about 4,800 reads per failover, or 50 ms of the device, and costs 4,100 in every
million lookups. The share is therefore zero, and the messages that would carry the samples were not built.

## After a restart

| Source | Verdict |
|---|---|
| Recovery reads the values | It reads only footers, a twentieth of the log. The node would return as a voter that much later. |
| The leader sends its cached values, as in 0.2.0 | Covers only the slots that the node will lead and keys of up to 16 bytes, and loads the nodes that are doing its work. Kept for rows that exceed memory, since only the leader knows the popular ones. |
| **The node reads its log while it votes** | Sequential, and no peer takes part. |

Segments without a footer, and records that the cleaner moves behind the warmer, escape the sequential pass. One scan of the
index finds both. The leader asks for the state of the cache once per tick and pair of cores, not per slot.

## Results

The cases `failover` and `rolling_restart`, reduced to fit a virtual machine of 8 CPUs with one disk: three nodes of one core,
1.5 M keys, 500,000 lookups/s and 33,000 updates/s. Every answer was checked. Without any fault, the p99 of 2 s was
0.5 to 2.7 ms there, with about 0.1 s of steal time per second. So the machine cannot show a p99 that *stays* within 1 ms,
and the runner's own recovery time was 1.0 s at best and often infinite. The table has the start of the first 100 ms with
a p99 below 3 ms. The new builds also contain other changes since 0.2.0.

| Fault | 0.2.0, one run of each | Now |
|---|---|---|
| Kill a node | Over 4 s, with lookups still taking 1.7 s | 1.3, 1.4, 1.2 s |
| Kill the controller | Over 4 s, with lookups still taking 1.3 s | 1.5, 1.3, 1.3 s |
| Pause a node | Over 3 s | 1.7, 1.5, 1.4 s |
| Pause the controller | 2.1 s | 1.1, 1.6, 1.2 s |

The slowest lookup takes 0.9 to 1.2 s. The rest is the backlog of a generator with a timeout of 10 s.

| Rolling restart | 0.2.0, one run | Now, six runs |
|---|---|---|
| Until the cluster has settled | 227 s | 21 to 32 s |
| Seconds with a p99 above 1 ms | 227 | 32 of 32 and 17 of 26, in the two runs that counted them |
| Worst p99 of a second, or in four runs of 100 ms | 1,297 ms | 117 to 1,053 ms |

The target of 1 ms in every second is missed, and the cache is no longer the cause: two restarted nodes whose counters were read had no miss.

- A handover holds a slot's reads from the successor's new map until the old leader's answer. That shows as 25 to 90 ms at
  a SIGTERM, and 10 to 45 ms for each batch of 2,048 returned leaderships. Applying a map first to the slots whose leader changes
  did not help: 87, 32 and 44 ms against 87, 35 and 41 ms. Nothing commits in a pending epoch, so both leaders could serve reads
  in it, at the cost of another round before the activation.
- About 1.5 s after a node has recovered, while it warms and is promoted, lookups often stall for 100 to 400 ms. The cause is
  not known. The slow logs have no such read and TCP retransmits almost nothing, but every process reports one task of
  60 to 200 ms. A loop that blocks in the kernel on the shared disk would fit that. That guess was wrong: see
  [rejoin-stalls.md](../replication/rejoin-stalls.md).
