# Lookups beside a bulk writer

## Problem

A bulk load beside the main job at 150 k lookups/s raised the lookup p99 2 to 3 times on a quiet machine,
although every row was in memory. The entries of one group commit become durable, are acknowledged and are
applied together, on three nodes, and lookups wait behind that work.

All runs: three 2-core nodes on one 32-vCPU virtual machine, 1 M keys, a loader with 1,600 puts in flight,
1.3 to 1.5 s per measurement. Each p99 therefore rests on about 20 batches.

## Options

| Change, by itself | Lookup p99 alone, us | Beside the load, us | Load, k puts/s |
|---|---|---|---|
| None | 245, 207 | 614, 622 | 366, 352 |
| Pre-writing in pieces of 64 KiB, not 256 | 157 | 614 | 296 |
| At most 64 entries per commit | 235, 193 | 309, 317 | 197, 213 |
| At most 16 | 180 | 212 | 70 |

Pre-writing was the first guess, and was wrong. A fixed limit works, but it would cap a write-only load, the
main job at its peak, and any load on a disk with slow syncs. `WritePacer` therefore limits a rate: 80,000
entries per second, or 4 per lookup if that is more, and nothing below 1,000 lookups per second on the core.
The limit is lifted while a quarter of the memory for uncommitted entries is in use, so that a paced follower
cannot fall behind an unpaced leader. A loader with that much in flight is not paced.

## Result

Alternating runs, in another machine of the same kind, which was noisier:

| | `write_pacing` off | on |
|---|---|---|
| Lookup p99 alone, us | 272, 376, 321 | 358, 319, 303 |
| Beside a bulk load | 843, 704, 745 (1.9 to 3.1 times) | 436, 460, 495 (1.2 to 1.6 times) |
| Beside a bulk delete | 573, 614, 614 (1.6 to 2.1 times) | 372, 350, 344 (1.0 to 1.1 times) |
| Load, k/s | 305, 341, 288 | 154, 158, 156 |
| Delete, k/s | 620, 614, 601 | 167, 163, 172 |
| The main job's update p50 beside the load, ms | 4.7 to 5.0 | 10.2 to 10.9 |
| Closed loop, 15 lookups per update, k updates/s | 266, 209, 180 | 202, 230, 234 |
| Closed loop, 1 lookup per update, k updates/s | 377, 385, 249 | 184, 189, 139 |

Four entries per lookup were meant to leave the last row alone, since it needs three. They do not: in a
closed loop, fewer writes mean fewer lookups, and the rate falls to the minimum. That mix cannot be told
from a paced bulk load by its ratio. Pacing is on by default because lookup latency is the product's purpose;
a write-heavy deployment should turn it off.

## Low-priority writes

`WritePacer` was removed, because a node cannot tell a bulk load from trainers by its rate. The bulk commands then paced themselves: they polled
one node's `INFO`, and wrote 8,000 rows/s per core while it served lookups, however busy it was. No other loader could use that.

Now the client marks its writes. Three 1-core nodes on an 8-vCPU VM, 1 M keys, a loader with 1,600 puts in flight; three alternating runs of about 3 s:

| Beside 150 k lookups/s | Load, k puts/s | Lookup p99, us | Update p50, ms | Update p99, ms |
|---|---|---|---|---|
| No load | | 463, 1,036, 340 | 1.7, 1.9, 1.7 | 3.5, 4.9, 3.8 |
| Normal priority | 224, 189, 198 | 532, 557, 606 | 7.2, 8.3, 7.6 | 16, 19, 19 |
| The former fixed rate | 22, 25, 24 | 496, 524, 532 | 1.4, 1.8, 1.5 | 11, 6.2, 3.8 |
| Parsed as maintenance | 229, 171, 208 | 461, 573, 614 | 6.4, 8.6, 7.0 | 14, 16, 22 |
| Also 16 KiB per core in flight | 119, 121, 104 | 643, 680, 489 | 1.4, 1.4, 1.5 | 7.9, 6.7, 7.1 |
| **Also 8 KiB** | 90, 91, 67 | 356, 504, 627 | 1.1, 1.1, 1.6 | 4.0, 4.4, 6.4 |

| Beside 1 M lookups/s | Load, k puts/s | Lookup p99, us | Update p50, ms | Update p99, ms |
|---|---|---|---|---|
| No load | | 1,196, 418, 61,342 | 2.0, 1.7, 4.7 | 4.8, 4.6, 43 |
| Normal priority | 120, 127, 118 | 770, 1,044, 71,827 | 13, 12, 15 | 26, 55, 35 |
| The former fixed rate | 23, 26, 28 | 713, 942, 500 | 2.9, 2.6, 1.9 | 8.1, 5.6, 12 |
| Parsed as maintenance | 112, 158, 149 | 2,294, 950, 946 | 14, 10, 10 | 30, 54, 19 |
| Also 16 KiB per core in flight | 44, 44, 55 | 631, 602, 958 | 2.9, 2.9, 2.6 | 11, 16, 6.3 |
| **Also 8 KiB** | 31, 27, 34 | 516, 852, 901 | 2.4, 2.4, 2.1 | 6.6, 46, 5.7 |

I expected the scheduler's class to suffice. It does nothing by itself, because parsing is a tenth of a put's cost, and the rest is commit work on
three nodes. The small backlog makes the commit latency set the rate: it is over three times the fixed rate on a lightly loaded cluster, and about
equal to it on a busy one. The lookup p99s are too noisy to rank the rows.
