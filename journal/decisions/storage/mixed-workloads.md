# Less regular workloads on flash

## Problem

The main job has one batch size, one range of row sizes and no other client. Other ranking traffic had a p99 of up to 2.4 ms at
only 40 k lookups/s. A first survey, one run of 3.5 s each, found the worst case: 2,966 us beside batches of 5,000, against 717 us
alone, 1,212 beside write bursts and 1,229 beside a table load.

All runs are on an 8-vCPU VM on a shared host, with three 1-core nodes of 549 MiB on one virtio disk and 4 M keys. A small batch
already had all of its misses in the device at once.

## Options

The first comparison restarted the nodes for each variant, and the host's noise hid every effect: one variant had a p99 of 0.5 and
of 2.4 ms. The variants were therefore switched in running nodes. The foreground is 1,000 uniform batches of 8 per second, with a p99 of
432 us (344-1,036) alone. Cells have the median and range of seven alternating runs of 1.3 s.

| Background | Variant | Foreground p99, us | Background |
|---|---|---|---|
| Uniform batches of 420 | Bulk depth of 128 | 3,768 (3,015-4,489) | p50 4.3 ms |
| | Fixed at 16 | 1,294 (1,098-3,719) | 4.6 ms |
| | **Adaptive, from 4** | 983 (541-1,368) | 4.9 ms |
| 200 values of 256 KiB per second | **One read** | 1,901 (1,012-2,376) | |
| | Pieces of 64 KiB | 1,004 (602-2,851) | |
| 40 batches of 1,000 puts per second | **One write per commit** | 1,909 (1,155-3,080) | p50 4.8 ms |
| | Pieces of 128 KiB, then a sync | 2,343 (856-2,949) | 5.7 ms |
| A table load | **One write per commit** | 717 (557-2,195) | 401 k puts/s |
| | Pieces of 128 KiB, then a sync | 1,171 (485-3,965) | 338 k puts/s |

Bulk lookups were meant to have a shallow queue, but their depth fell only while reads waited behind it. Batches of 2,000 uniform keys
had shown that. A skewed batch of 5,000 has about 100 misses per node, which fitted the initial depth of 128 for ever.

Splitting commits looked promising with fio: beside 450 MiB/s of durable writes, bursts of 10 reads had a p99 of 1,860 us with writes of
1 MiB, 963 with 256 KiB and 816 with 64 KiB. The nodes showed no such gain. It is the commit "Split large commits beside small lookups",
which the next one reverts.

Splitting large values is in "Keep bursts of bulk lookups shallow beside small ones", and "Read a large value in one piece again"
removes it. The ranges overlap, many of those values were cached during the runs, and three earlier runs had 1.9 to 4.3 ms against 2.1 to 5.1.

## Result

One run of `ranking_mixed` with `--cores-per-node 1 --trial-seconds 2.5`, on a quiet host. A p99 rests on 5 to 10 batches.

| Workload | Native p99, us | RESP p99, us | fio p99, us | Hit ratio | Ideal |
|---|---|---|---|---|---|
| The main job | 381 | 377 | 782 | 0.937 | 0.949 |
| Beside batches of 5,000 | 533 | 660 | 889 | 0.928 | 0.949 |
| Beside values of 256 KiB | 490 | 483 | 1,020 | 0.906 | 0.942 |
| Beside write bursts | 465 | 606 | 987 | 0.904 | 0.946 |
| Beside a table load of 390 k puts/s | 700 | 897 | 1,286 | 0.896 | 0.941 |
| Drifting popularity | 506 | 508 | 1,401 | 0.901 | 0.939 |
| Rows of 32 B to 4 KiB in batches of 1 to 400 | 815 | 1,073 | 1,221 | 0.939 | 0.953 |

The nodes are faster than fio, which sleeps between its bursts and while it waits, so its figure is no lower bound. The hit ratio
of the second row includes the large batches. The workloads run in this order, so the fourth to sixth inherit
[what the large values evicted](cache-policy.md#rows-beside-large-values). That was the largest gap, until the cache
[weighed hits by size](cache-policy.md#weighing-hits-by-size).
