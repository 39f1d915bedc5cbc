# A cleaner that keeps up with the writers

## Problem

On a disk that had been filled once, puts had a p50 of 100 to 200 ms at loads that a fresh disk served in 2 ms.
Counters in the admission path showed the cause. At 500 k lookups/s per core, writes were turned away 184,000 times in
1.5 s for lack of space or credit, while the cores were 27% idle. The disk was less than half full.

- A pass cleaned one segment with about 20 device round trips in series. For 2 MiB segments, that is too slow.
- The cleaner started two segments before writers had to stop, and throttling began at one. Uncommitted entries
  reserve about that much by themselves.
- A follower that waits for space pauses its connection, acknowledgements included, so one partition stalled all.
- A step covered 330 KiB of a victim but could read only 128 KiB of gaps. It read the rest record by record.

## Changes

Three 2-core nodes on idle 32-vCPU virtual machines, 750 k keys on 1 GiB per node, after uniform overwrites. Runs last
1.2 to 1.5 s. Rates are per core. Each group of rows has its own machine, and its variants took turns.

| Step | Peak puts, k/s | Peak lookups, k/s | Put p99 at 25 k puts/s, ms | Put p50 beside lookups, ms |
|---|---|---|---|---|
| Before | 40 | 498 | 16.6 | 202 at 500 k/s |
| Several victims per pass, parallel reads, more headroom | 53, 54 | 569, 621 | 13.7, 10.4 | 3.5, 3.3 |
| | | | | |
| Also even pacing, and a whole loop phase for timers | 62, 66, 66 | 641, 597, 637 | 17.2, 8.3, 12.7 | 6.5, 5.4, 6.3 at 600 k/s |
| Buffers from a huge page | 73, 72, 69 | 573, 644, 660 | 7.5, 12.5, 6.1 | 3.3, 5.1, 4.2 |
| Shorter tasks ([write-path.md](../replication/write-path.md)) | 71, 70, 71 | 516, 652, 689 | 7.6, 10.7, 8.7 | 4.5, 133, 12.0 |

The third row also has the first CPU changes of write-path.md. The parts of the second and third rows were not
measured apart, and even pacing showed no gain in the put p99 that these runs can resolve.

- **Headroom** is 1/16 of the space that live data does not use, up to 32 MiB, if that exceeds the old value. A pass
  frees up to half of it, from victims whose survivors fit in one segment. That keeps the old space invariant.
- **Pacing.** A pass reclaims space twice as fast as the writers use it, and at full speed once they would be throttled.
- **Timers.** A zero-delay timer ran once per round of the loop. A trace showed rounds of up to 800 us under load, so
  25 us steps got about 5% of a core. Timers and non-urgent input now repeat for up to 100 us per round.
- **The huge page.** This virtio device has no indirect descriptors, so its queue holds 256 pages in all: eight reads of
  128 KiB. Further requests wait in `mq-deadline`, which prefers reads. A buffer in a huge page takes one descriptor.
  The p99 of a group commit at 600 k lookups/s fell from 6.0, 3.9 and 5.1 ms to 2.0, 2.4 and 2.2 ms. Partitions with
  less than 128 MiB of memory keep ordinary pages. Setting `glibc.malloc.hugetlb=1` instead changed nothing.

## Paced against unpaced

1 M keys and 125 MiB per node, 7 s of uniform overwrites, then the main job at 150 k lookups/s in alternating runs of 1.5 s,
each after a restart. Unpaced turns off both the even pacing and the scheduler's pacing by lookup latency. Other processes
shared the disk (load average 80 to 100), so only large differences count.

| Live data over the disk limit | 50% | 75% | 88% |
|---|---|---|---|
| Lookup p99, paced, us | 1,270, 1,810, 2,114 | 1,942, 13,369, 2,023 | 2,523, 2,982, 1,884 |
| Lookup p99, unpaced | 2,212, 2,007, 2,769 | 1,909, 5,046, 1,491 | 5,243, 3,015, 3,981 |
| Peak uniform overwrites, k/s per core | 33 | 12 | 6 |
| Write amplification, uniform | 1.41 | 2.81 | 6.88 |
| Write amplification, main job, paced | 1.47, 1.37, 1.46 | 2.52, 2.30, 1.78 | 4.53, 4.52, 4.84 |

Pacing was better in each pair at 50% and 88%, and worse in each at 75%. Writers slow down with the disk use and get no
errors. At 50%, victims are 71% dead; the amplification is slightly above the 1.37 of
[device-limits.md](../../measurements/storage/device-limits.md), as the larger headroom predicts. With 750 k keys on 1 GiB, it is 1.21 to 1.36.

## Victim selection

A model with 490 segments of 512 records and one survivor stream gave these write amplifications. `e` is the dead
part of a segment and `u` the live part.

| Score | Uniform: 50, 75, 90% full | Zipf 0.99: 50, 75, 90% full |
|---|---|---|
| age × e / u (kept) | 1.26, 2.25, 5.60 | 1.35, 1.95, 3.80 |
| √age × e / u | 1.26, 2.25, 5.59 | 1.33, 1.93, 3.88 |
| e / u | 1.26, 2.25, 5.59 | 1.44, 2.71, 5.36 |
| age × e / (1 + u) | 1.26, 2.25, 5.60 | 1.40, 2.04, 3.92 |
| √age × e / u, doubled for survivor segments | 1.27, 2.32, 5.77 | 1.35, 1.93, 3.75 |

No score gains more than about 1%. A second survivor stream would break the order of stamps that recovery merges.

## What remains: the device

A victim that is 75% dead has live records every 3 KiB, so the cleaner reads nearly all of it. Skipping gaps does not pay:
an operation costs this device as much as 17 KiB. At 650 k lookups/s per core, by calculation, the three nodes together write about
450 MB/s of log and 110 MB/s of survivors, and read about 560 MB/s, all on one disk. fio on the shared machine:

| 6 durable writers of 64 KiB, beside | Writes, MiB/s | Write p99, ms | Reads, MiB/s |
|---|---|---|---|
| Nothing | 707 | 0.9 | |
| 6 readers of 128 KiB, limited to 80 MiB/s each | 416 | 2.0 | 479 |
| 6 readers of depth 4, in ordinary pages | 24 | 43 | 1,225 |

So the steady state is at the limit of this device, and at its peak writers are still throttled while the cores are about
25% idle. 1 M lookups/s per core would need 1.7 GB/s. The put p99 at 25 k puts/s per core stays at 6 to 12 ms during cleaning.
