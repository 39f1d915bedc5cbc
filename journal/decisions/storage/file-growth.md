# Growing a partition's file beside commits

## Problem

While the files grew, a batch of puts had a p99 of 10 ms at a p50 of 1.5 ms, and every byte was written twice:
first as zeros, then as data. [device-limits.md](../../measurements/storage/device-limits.md) suspected file system metadata. Each write of
zeros allocates blocks and dirties the file's metadata, and a commit's sync has to write that. Two writes of zeros
were always in flight, so the sync kept finding more.

## What the device offers

fio with 6 writers, each with one durable write in flight, on ext4 without a journal. The machine was shared.

| Write | Over zeros: MiB/s, p50 us | Into `fallocate`d space: MiB/s, p50 us |
|---|---|---|
| 4 KiB | 61, 329 | 31, 675 |
| 64 KiB | 616, 528 | 433, 774 |
| 64.5 KiB | 607, 552 | 365, 962 |
| 512 KiB | 1,322, 2,113 | 1,071, 2,572 |
| 512.5 KiB | 1,165, 2,408 | 984, 2,899 |

Allocated space doubles the latency of a small commit, which must convert an extent. For large commits it wins,
because the zeros themselves go at only about 1,050 MiB/s.

## Options

Three 2-core nodes on an idle 32-vCPU virtual machine, uniform puts in batches of 100, runs of 1.5 s.

| | Zeros in bursts | One write of zeros per commit | `fallocate` only |
|---|---|---|---|
| 2 k puts/s per core: p50 / p99, ms | 1.3 / 5.2 | 1.3 / 1.9 | 1.9 / 2.8 |
| 25 k puts/s per core: p50, ms | 1.5, 1.4 | 1.8, 1.8 | 2.3, 2.1 |
| The same, p99 | 10.0, 11.5 | 5.1, 3.6 | 4.2, 4.2 |
| The same, p99 of one group commit | 3.2, 4.7 | 1.7, 1.3 | 1.5, 1.4 |
| Load of 750 k keys, k puts/s per core | 60, 63 | 56, 59 | 74, 78 |

Alternating zeros with commits removes the tail by itself, which supports the suspicion. It cannot keep up with a
bulk load. So the log's rate decides: zeros below 62 MiB/s per partition, an allocation of 8 MiB above. A failed
allocation falls back to zeros, which covers a nearly full file system and one without `fallocate`.

- **Wrong guess:** that the size of a commit tells the two cases apart. One batch of 100 puts is a large commit at
  any rate, and took the slower path in the first row.
- **Not built:** pre-writing far ahead. The disk limit is a ceiling, and many idle nodes share one machine. A file
  per group of segments would change the format. Padding commits to 4 KiB might gain the 8 to 18% that fio shows
  between aligned and unaligned writes into allocated space.

## Result with the other changes to the write path

`durable_write --short`, alternating with release 0.1.0 on the shared machine (load average about 60). The peak was 73, 79 and
82 k puts/s per core against 41, 43 and 49. At half of each one's own peak, the p99 was 39.1, 12.9 and 13.6 ms against 11.3, 13.3
and 15.5 ms, so the target of 5 ms is not met. The faster peak run writes about as much as the disk limit, so the second run
probably includes cleaning ([cleaner-pipeline.md](cleaner-pipeline.md)).
