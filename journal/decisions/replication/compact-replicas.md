# One cache line per slot, one buffer per core, and shorter tasks

## Problem

Replication took about 2 us of an update's CPU time, mostly in cache misses. A put loaded three lines of `Replica` on each node and five
of `Leadership` on the leader, was copied into a cold buffer for each follower, and had its slot ticked 100 ms later.

## Options for the slot state

| Option | Result |
|---|---|
| Reorder the fields | Not built. The leader would still need five lines. |
| A FIFO of descriptors commits entries without visiting their slots, and any exception converts them | Not built. It is a second commit path, and the conversion has to search the FIFO. |
| **The first line caches both voters' progress in 8 bytes, and any other access writes it back** | Chosen. One commit rule reads either form, and code that does not know of the cache is still correct. |

A put now uses one line of `Replica` on each node. It still reads that line six times on the leader and four times on a follower, not
twice. Storage, the slot's route and the leader's append times each have a line of their own.

The first version recorded an append before it decided how to send it. A later change called `GetLeadership()` between the two, and the
write-back marked an unsent entry as sent. Scenario tests caught that; the simulator did not, since a probe repairs it. The two steps are now adjacent.

## Measurements

Three nodes of one core on an 8-vCPU virtual machine of a busy host, with a running cleaner. The builds took turns for 2 s, and no answer was
wrong. The same binary varied by 30%, so the first table divides the profile's samples in replication by those in storage, which these
changes hardly touch. Cells are medians (ranges) of three runs.

| Replication / storage | Main job | Uniform updates | Values of 32 to 64 bytes |
|---|---|---|---|
| Before | 0.32 (0.32-0.33) | 0.41 (0.40-0.42) | 0.50 (0.48-0.50) |
| One line, no tick per put, and yielding | 0.34 (0.33-0.34) | 0.38 (0.36-0.39) | 0.43 (0.42-0.43) |
| Also one send buffer, no clock read per put, and prefetched append times | 0.30 (0.25-0.30) | 0.31 (0.29-0.31) | 0.36 (0.36-0.38) |

Two of the last row's main job runs were saturated under the profiler, with an update p50 above 100 ms. Three runs without it had 2.9 ms.

| Change by itself | Workload | Busy us per update, before | After |
|---|---|---|---|
| One line and no tick (four runs) | Main job | 8.6 (6.9-11.5) | 8.8 (7.2-10.5) |
| | Uniform updates | 9.7 (8.4-10.5) | 9.1 (8.4-9.6) |
| | Small values | 8.5 (8.0-10.8) | 7.2 (6.1-8.5) |
| Yielding (four runs) | Main job | 8.8 (7.2-10.5) | 8.9 (7.6-9.5) |
| | Uniform updates | 9.1 (8.4-9.6) | 8.3 (7.5-9.4) |
| | Small values | 7.2 (6.1-8.5) | 8.1 (6.9-8.6) |
| One send buffer, the clock and the append times | Main job | 11.9 (9.1-12.2) | 10.4 (10.1-10.9) |
| Large payloads go straight to the socket, and the receiver allocates once | Values of 0.5 to 1 MB | 7,641 (6,600-8,070), at 338/s | 4,721 (4,580-4,780), at 495/s |

Yielding lowered the share of all tasks that exceed 50 us from 1.9% to 1.1% in the main job, from 3.8% to 1.1% with uniform updates, and from
2.3% to 1.2% with small values. The entries of one slot that commit together are still applied in one task.

The next table compares a build before absorption with one after credits, by batch size. It includes the other changes of that period.

| Updates alone, k/s | 1 per batch | 10 | 100 | 1,000 | 10 values of 32 KB |
|---|---|---|---|---|---|
| Before | 88 (77-90) | 194 (159-224) | 279 (261-328) | 360 (318-362) | 9.7 (9.7-11.0) |
| After | 89 (88-91) | 245 (204-249) | 367 (293-442) | 442 (436-443) | 10.2 (9.5-11.5) |

## Wrong guesses

- I expected the single line to save 0.3 us in the main job. It saves nothing measurable there, although it does with updates alone.
- The time of large values was not in checksums or the disk, but in page faults of buffers above the largest pooled size.

## What remains

Replication is now about a seventh of an update's cost, so it cannot close the gap to 4.5 us. With small values, the kernel takes 2.4 us
per update, nearly all of it per packet and per disk request, and only 0.02 us in the copy into the socket. A shorter entry header was therefore not built.

## Measured again: both representations stay

A review proposed to delete the compact form, since the table above shows no gain in the main job. `CanCompact()` was made to return
false, and the two builds took turns on three 1-core nodes of a heavily loaded machine. Cells are us of profile samples per update.

| Main job, two runs each | Compact | Never compact |
|---|---|---|
| Replication and the prefetching of its state | 4.3, 4.3 | 8.4, 8.8 |
| Application to the index, which is the same code | 2.3, 2.5 | 2.3, 3.1 |
| Ratio | 1.9, 1.7 | 3.7, 2.8 |

The load doubled every figure, and neither build kept up with the rate. The ratio still shows that the compact form saves at least a
third of replication's time. The earlier comparison used the whole busy time, whose noise exceeds that.
