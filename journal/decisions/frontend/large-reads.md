# Large reads yield to small ones

## Problem

Batches of 100 had a p99 of 23 ms beside four clients that read uniform batches of 5,000 in a closed loop, and 0.35 ms alone.
`ranking_mixed` did not show it, since its large batches were skewed and paced. The device already had a separate, shallow queue for
large reads. Three other resources were shared:

| Resource | Change |
|---|---|
| A core's limit on queued flash lookups. Large reads filled it, and then every connection with a miss stalled. | A large read stops at half of the limit. |
| The read of one record. A small lookup could join one with a thousand others before it. | Only lookups of the same class share a read. |
| The class of reads in the scheduler | A read of 400 keys or more ends its slice after each 128 keys, and continues as a transfer. |

The rule uses the size of one request. Demoting a pipeline of small requests [had failed](read-latency.md#a-reader-with-a-backlog), so
pipelined `GET`s keep their class. A client's priority would set `ReadStage::is_bulk` and call `YieldIfLargeRead()`. It should also skip
`FillCache()` in `FlashRead::Run()`. Size alone must not, or a workload of only large batches would never be cached.

## Measurements

Three 2-core nodes of 549 MiB with 4 M keys shared one disk of an idle 32-vCPU VM. Cells have the p99, in us, of the main job at 40 k
lookups/s, in two alternating runs of 2.5 s. A p99 rests on 10 batches. All rows have the second change, which was not timed by itself.

| Variant | Beside uniform batches | Their k keys/s | Beside a closed loop of skewed batches | Their k keys/s |
|---|---|---|---|---|
| Neither other change | 5,898, 6,717 | 81, 69 | 18,612, 696 | 1,622, 1,662 |
| Half of the limit | 705, 676 | 76, 76 | 680, 668 | 1,649, 1,661 |
| **Also the class** | 594, 631 | 107, 80 | 631, 647 | 1,726, 1,349 |

I expected the CPU to matter most, but the limit did. The class gains 3 to 16%.

## Beside writers

One run of 4 s each, with batches of 1,000 writes. The figures in parentheses are from another idle VM, without the changes.

| Background | p50, us | p99, us | k writes/s |
|---|---|---|---|
| None | 248 (220) | 459 (350) | |
| Bursts | 236 (311) | 510 (1,098) | 20 |
| Bursts with deletes and expiry | 285 (266) | 614 (520) | 21 |
| A load at low priority, like an import | 283 | 950 | 105 |
| A load at normal priority | 442 (358) | **1,360** (1,147) | 538 (635) |

**The last misses 1 ms.** Throttling every large frame of writes was not built: trainers send such frames too.
