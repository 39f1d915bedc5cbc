# Cleaning without reads or dead lookups

## Problem

Half of an update's disk traffic was the cleaner's reads. A victim is about 75% dead, but its live records are 2 KiB
apart, so nearly all of it was read. Each dead record also cost an index lookup.

All runs: three 1-core nodes on one 8-vCPU virtual machine, 1 M keys of the main job, 1,200 MiB of disk and 1,400 MiB of memory each.

## Liveness bits

| Option | Result |
|---|---|
| One bit per footer entry | Exact, but the index holds a record's location, not its entry number. |
| One bit per 256 bytes | 2 GiB at 4 TB of disk, and 2% of the memory at 20 times more data than memory. |
| One bit per granule, owned by the record at its first byte (chosen) | The granule grows until the map takes 1/256 of the memory. Records without a bit are looked up. |

By calculation, all records of the main job have a bit while the disk is below 8 times the memory. About 90% have one at 4 TB and
256 GB, and 27% at 20 times more data than memory, where reads dominate the cleaner's cost anyway.

Bits are flipped, not set and cleared. Recovery can drop a table and load its records again before the index has reported the dropped
locations, and a late clear would mark a live record dead. A wrong bit cannot lose data: a pass waits until its victims have no live bytes.

## Survivors from the cache

The cleaner already looks up each live record, so it takes a cached value from there. That also rewrites a record that has decayed on
flash. The price is that a value which is corrupted in memory gets a valid checksum on that replica. Keys above 16 bytes are still
read, because memory holds only their digests. The scrubber always reads.

| Per update, over three replicas | Bytes read | Cleaner CPU time, ns |
|---|---|---|
| Before | 1,840 to 1,910 | 1,070 |
| Bits, and only leaders cache | 1,180 to 1,280 | 650 |
| Followers cache too | 105 to 125, the footers | 640 |

The CPU figures are one profile each, scaled as in [log-path.md](log-path.md). The bits were not timed apart from the leader's cache.

**Wrong guess:** that the new code copied more, 360 to 790 bytes of survivors per update against 360 to 390. Its faster warm-up had
advanced it to the phase that cleans the initial load. With the same number of updates, in four consecutive intervals of 1.26 M:

| | Survivor bytes | All disk bytes |
|---|---|---|
| Before | 418, 760, 509, 413 | 4,138, 4,884, 4,350, 4,133 |
| After | 411, 767, 514, 409 | 2,266, 2,646, 2,376, 2,259 |

Uniform updates fell from 4.6-5.3 KB to 2.6-3.5 KB, values of 64 bytes from 1.7 to 0.9 KB, and values of 16 KB from 79 to 59 KB.

## Steady state

`cleaning --short` had a lookup p99 of 1.5 ms during cleaning and 2.1 to 2.2 ms before it, in two runs. Its write amplification was
1.48 to 1.50 in three, above the target of 1.4. These changes do not affect which bytes are copied.

**Wrong guess:** that the cleaner's throttling causes the long tail of updates below saturation. With temporary counters, admission
delayed no write in eight runs at 0.7 M lookups/s per core, 61 to 79% busy. Six had an update p99 of 5 to 18 ms. One had 52 ms, with a commit
of 30 ms. One had 181 ms, with no commit above 7 ms; its cause is unknown.
