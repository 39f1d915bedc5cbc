# The cache's allocator and policy

## Problem

A miss costs a flash read, so the hit ratio per byte decides the tiered throughput. Values have any size up to
1 MiB, popular ones are overwritten all the time, and the tables take their memory from the same arena.

Figures come from `slotkv-microbench --benchmark_filter=HitRatio`: 1 M keys, values of 256 to 768 bytes,
Zipf 0.99, a cache of 1/8 of the data, and 10 M lookups after as many to warm up. Runs are deterministic.
Holding exactly the 114,000 most popular keys would hit about 84%.

## Allocator

Size classes calcify. In a log, each overwrite leaves a hole until the tail passes it, and rows that fit in
memory are copied on every lap. Neither was built. The cache is a best-fit heap that coalesces, so values never
move. When no free block fits, a sweep evicts physical neighbors until one does.

| Free reserve, with S3-FIFO | Read only | Updates | Scan | Drift | Reshuffle |
|---|---|---|---|---|---|
| Fixed at 1/48 | 78.0 | 76.6 | 73.8 | 76.4 | 71.7 |
| Grows with each sweep, shrinks with each allocation | 82.2 | 82.2 | 81.5 | 81.7 | 76.4 |

The guess that best fit wastes under 2% was wrong: the reserve ended up in slivers, and sweeps evicted hot
values. The second row also includes a change for large values: a sweep starts where the last one ended.
Starting at the policy's victim made 1 MiB values evict each other, with 38% hits on a set that fits.

With rows that fit in memory and one overwrite per two lookups, the hit ratio is 100%.

## Policy

Hit ratio in percent. *Updates* is the main job: one overwrite per 15 lookups. *Scan* adds a sequential read
per 4 lookups. *Drift* gives the top rank to a new key every 100 lookups. *Reshuffle* replaces all popular keys
every 2.5 M lookups. In *repeats*, a third of the lookups repeat one of the last 10,000.

| Policy | Read only | Updates | Scan | Drift | Reshuffle | Repeats |
|---|---|---|---|---|---|---|
| S3-FIFO, probation 1/10 | 82.2 | 82.2 | 81.5 | 81.7 | 76.4 | 87.3 |
| **S3-FIFO, probation 1/30** | 82.6 | 82.6 | 82.0 | 82.1 | 75.9 | 87.5 |
| The same, counts up to 7 | | 82.7 | | | 75.6 | 87.7 |
| The same, ghosts live half as long | 82.8 | 82.8 | 82.3 | 82.3 | 75.2 | 87.5 |
| Frequency per byte, halved every 8 cache sizes of misses | 83.0 | 83.1 | 81.4 | 81.9 | 73.6 | 88.3 |
| The same, every 6 | 82.9 | 83.0 | 81.1 | 82.2 | 73.9 | 88.2 |
| The same, every 3 | 82.2 | 82.3 | 79.8 | 82.2 | 76.1 | 87.9 |

The frequency policy is the commit "Admit values to the cache by frequency per byte", which the next one reverts:
a count-min sketch of misses in as much memory as the ghost filter, 4-bit hit counts, and a probation queue of
1/50. On the main job it misses 3% less than the chosen policy, partly because it prefers small values. It misses
9% more after a reshuffle, lost 23% of a hot set to one scan because the sketch overestimates, and did not adapt to
1 MiB values within 30 passes.

Shorter-lived ghosts looked like a gain until a test looped over new keys of 55% of the cache's size: each ghost
expired before its key returned, and the hit ratio stayed at zero.

## Rows beside large values

In [`ranking_mixed`](mixed-workloads.md), 200 reads of 256 KiB per second lowered the hit ratio from 0.937 to 0.898. The ideal ratio
for the remaining number of values fell by only 0.009, which points to the sweeps: each large value evicts its physical neighbors,
however popular they are. The microbenchmark `large_values` reads one of 1,000 values of 64 KiB per 200 lookups.

| Policy | Hit ratio of the rows | Cached values |
|---|---|---|
| S3-FIFO, without large values | 82.6 | |
| **S3-FIFO** | 72.7 | 35,600 |
| A large value needs an earlier miss, more recent in proportion to its size | 74.4 | 40,100 |

The last is the commit "Admit a large value only after two close misses", which the next one reverts. The guess that admission
would suffice was wrong: large values still took most of the cache, since the main queue keeps any value with one hit per lap. It also
failed the test of adapting to other sizes, with 56% hits instead of 90%.

### Weighing hits by size

It takes both rules. Let *n* be a value's size in units of the mean cached size, so that nothing changes among values of one size.
A value of 16 KiB or more counts up to 255 hits, of which *weight* count as one. It enters a full cache only if it was
missed within the last *window*, a fraction of a ghost's lifetime. The rows alone now hit 83.3%.
`popular_large_values` has 50 large values, which deserve their memory.

| Weight | Window | Rows | Large values | Popular large values | Test of adapting |
|---|---|---|---|---|---|
| 1 | None | 72.7 | 72.9 | 100 | Passes |
| *n* | None | 74.3 | | | Passes |
| *n* | 1/*n* | 81.3 | | | Fails |
| *n*/4 | 4/*n* | 78.0 | | | Passes |
| *n*/4 | 1/*n* | 81.3 | 2.0 | 100 | Passes |
| ***n*/4** | **1/(2*n*)** | 82.2 | 0.5 | 99.8 | Passes |
| *n*/4 | 1/(4*n*) | 83.0 | 0.1 | 98.0 | Passes |

The cost is that rarely read large values come from flash: in `large_values`, a third fewer reads transfer 1.8 times the bytes.

Three nodes of 549 MiB with 8 M rows served 40,000 lookups per second, beside 200 reads per second of 2,000 values of 256 KiB. One run each:

| Policy | Hit ratio before the large reads | First 20 s | Next 8 s |
|---|---|---|---|
| Before | 0.835 | 0.798 | 0.771 |
| With both rules | 0.839 | 0.832 | 0.832 |
