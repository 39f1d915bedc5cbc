# Replacing and relocating a cached value

## Problem

All three replicas cache a row, so an update replaces three cached values. A profile of the main job charged about 1,000 ns per
update to the cache's heap and queues, 840 to the index and 1,200 to the cleaner, of 7,600 in user space. The method is that of
[log-path.md](log-path.md#second-pass).

The virtual machine has no hardware counters. Annotated profiles showed the samples on software prefetches themselves: one that
misses the TLB does not retire until the nested page walk ends, which took about 160 ns. So the cost is the number of random pages,
and their misses overlap only when the instructions are adjacent. A replacement visited the old block, its two neighbors in the
eviction queue, its two neighbors in the heap, up to four in the free lists, and a destination that nothing had prefetched.

## Options

Nanoseconds per update. Each row compares two builds on nodes of the same clusters.

| Change | Figure | Before | After |
|---|---|---|---|
| Lists of retired blocks by size; taking one prefetches the next | Cache | 926 | 740 |
| A recycled block keeps its queue position, without any prefetch (write-only, another run) | Cache | about 1,200 | 1,960 |
| The same, and the batch's destinations are predicted and prefetched in one burst | Cache | 986 | 546 |
| Two lines of each destination in the burst; the rest, and the source, two puts ahead of the copy | Cache, index and log prefetch | 1,431 | 1,330 |
| The cleaner relocates through a handle of the cached value | Cleaner | 1,055 to 1,075 | 724 to 792 |

The last row includes the faster leaf search, and its two figures are from different runs.

- **Wrong guess:** that the first version would remove most of the cost. Its one prefetch took 550 ns per update, because no other
  miss was near it.
- **Wrong guess:** that prefetching all lines of 32 values in one loop is best. The processor drops prefetches while its miss queue
  is full. The cleaner's copy rose from 30 to 170 ns that way, and went back to one prefetch per lookup.
- Overwriting in place was not built. A reader on another core may be copying the value, and the size changes with each version here.

## Costs

A replacement takes the queue position of some other overwritten value instead of its predecessor's. It stays in the same queue
and keeps its hit count, so the eviction order changes only by chance. Recycled blocks take at most 1/512 of the cache.
Values of 2 KiB or more still go through the heap, whose cost is small beside their copy.

A handle is valid while the version of its slot is unchanged. Every overwrite, eviction and drop changes that version. The model
test has a planted bug that skips the check.
