# How close the flash paths are to the device

Three 2-core nodes share one virtio queue of an otherwise idle 32-vCPU virtual machine: ext4 without a journal,
a write cache without FUA. Measurements last 1 to 3 s, so differences of 10% in a p99 are noise. The tables
come from separate machines of that kind, whose disks differed by up to 25%. The variants were temporary
switches, and none gained enough to be kept.

## Tiered lookups

With 8 M keys and 549 MiB per node, the index takes 222 MiB and the cache 184 MiB. 80 to 81% of the distinct
keys hit, so a batch waits for about 17 reads. The roofline is fio reading 1 KiB in bursts of 16, 22 k/s in all:

| Load | p50, us | p99, us |
|---|---|---|
| fio | 522 | 700 |
| fio beside 600 to 1,200 durable writes per second | 477 to 514 | 700 to 716 |
| 150 k lookups/s, no updates | 350 | 892 |
| 150 k lookups/s, 10 k updates/s | 370, 425 | 905, 933 |
| The same without any sync (unsafe; a bound) | 391 | 909 |
| The same with commits split into 16 KiB | 370 | 901 |
| The same with a 2 ms commit window | 385 | 933 |

Commits do not affect the read tail. In a block trace, a read's p99 is 653 us in the device and 707 us from
submission to completion, and a batch waits for its slowest read.

| k lookups/s | 150 | 250 | 350 | 450 |
|---|---|---|---|---|
| p99, us | 950, 1056, 868 | 1179, 991, 1032 | 1736, 1867, 1753 | 3719, 3604, 2736 |

The first machine had 786 us at 50 k/s, 806 us at 100 k/s and 901 us at 250 k/s. The device's own tail uses up
most of the 1 ms, so the highest rate within it varies from 150 to 250 k/s.

## Uniform lookups

125 to 134 k reads/s, one per miss, against 136 to 144 k/s for fio on a partition's file: about 92%. On the first
machine it was 134 k/s against 153 k/s (6 jobs of depth 16) and 182 k/s (one of depth 128). A lookup depth of
128 gave 124 to 127 k/s, and one of 192 gave 132 k/s.

## Cleaning

1 M keys and 125 MiB per node. Uniform overwrites run for 8 s at the peak rate, and then the main job at
150 k lookups/s. Disk use is live data over the disk limit.

| Disk use | 50% | 75% | 86% |
|---|---|---|---|
| Lookup p99 before cleaning, us | 946 | 917 | 1028 |
| Paced | 864, 872, 688 | 1015, 1023, 925 | 925, 933, 933 |
| Unpaced | 970, 966, 962 | 958, 1023, 978 | 1007, 1605, 802 |
| Paced, 32 KiB outstanding instead of 128 | 851, 823, 847 | 995, 835, 880 | 901, 851, 872 |
| Peak uniform overwrites, k/s | 243 | 138 | 87 |
| Write amplification, uniform | 1.37 | 2.77 | 5.36 |
| Write amplification, main job | 1.44 | 2.37 | 2.94 |
| Padding, main job | 0.3% | 0.3% | 0.4% |

At 10 k updates/s the cleaner moves so little that pacing matters little. Writers slow down with the disk use
and get no errors. Less outstanding I/O may gain 5%, which these runs cannot separate from noise.

## Syncs

| Commit window, aligned across cores | None | 1 ms | 2 ms |
|---|---|---|---|
| 470 appends/s per core: put p50 / p99, us | 528 / 921 | 1302 / 2555 | 2621 / 4259 |
| The same, commits per second | 2588 | 2511 | 2226 |
| 150 k updates/s: put p50, us | 1482 to 1523 | 2490 | |
| Saturation on a well-used disk, k puts/s | 198, 178 | 183, 187 | |

A window adds latency and saves few commits, so each core syncs at once. The kernel already shares flushes:
a trace shows 17 k flushes for 31 k writes. [commit-syncs.md](../../decisions/storage/commit-syncs.md) adds a shared sync. A write followed by
`fdatasync` is no better than `RWF_DSYNC`: p50 1.75 ms against 1.55 to 1.67 ms at 10 k updates/s.

## The tail of durable writes

[file-growth.md](../../decisions/storage/file-growth.md) and [cleaner-pipeline.md](../../decisions/storage/cleaner-pipeline.md) continue this section.

At 150 k updates/s beside 2.25 M lookups/s, a batch of puts has a p50 of 1.4 ms. Its p99 is 8 to 12 ms while
the files grow, and 7 to 9 ms once segments are recycled. The target is 5 ms.

| Guess | Test | p99, ms |
|---|---|---|
| | Unchanged, while the files grow | 12.3, 10.8, 10.2 |
| Kernel workers wait behind polling threads | A scheduler trace shows none that waited over 1 ms. Loops get 100 ms time slices, so that workers preempt them | 8.2, 8.7, 10.5 |
| | Also the generator under `SCHED_IDLE` | 11.9, 11.9, 9.6 |
| Too much pre-writing at once | One piece outstanding, not two | 12.1, 7.9, 10.1 |
| Writers wait for space | No write stalled | |
| The sync | Commits without one (unsafe; a bound) | 3.8 |

In a block trace no operation took over 2.4 ms, but durable writes took up to 13 ms. The two slow ones that
were examined coincide with several partitions pre-writing a segment. The device then needs 0.5 to 1 ms per
round trip, and up to a dozen rounds of 4 KiB metadata writes pass before the commit's flush. The likely
cause is that each allocating write dirties the file's metadata again, which the commit's sync must write.
Not tried: pre-writing far ahead while the node is idle, spreading it evenly over time, a file per segment
group, and another file system. The tail with recycled segments was not traced to a cause.

On one machine, after bulk loads had used most of a 6 GB disk, the same load had a put p50 of 100 to 200 ms,
with and without write pacing. That was not investigated.

## Restart

3.6 M keys per node take 1.8 to 2.0 s from start to a healthy cluster, or 0.9 to 1.0 M keys/s per core. That
includes starting etcd, faulting in 3.8 GB and one lease duration. The footer replay alone is in
[log-recovery.md](../../decisions/storage/log-recovery.md).
