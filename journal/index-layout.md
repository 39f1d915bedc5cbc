# The layout of the index

## Problem

One table per slot, with 24-byte entries and at most 32 bytes per key, from 300 keys per slot to tens of
millions. No step may be long, readers take no lock, and an insert that was admitted must succeed later
without waiting for readers.

All times come from `slotkv-microbench` (`-DSLOTKV_BUILD_MICROBENCHMARKS=ON`) on a 32-vCPU EPYC VM whose
load average was between 4 and 78. They are noisy: the same binary gave 157 and 319 ns for one case. On
that machine a dependent load from 150 MB to 1.6 GB takes 200 to 350 ns, and 6 to 11 ns with 100 in flight.

## Options

Only the last was built; the others were rejected by calculation.

| Layout | Why not |
|---|---|
| Inline buckets, doubled when full | The load falls to 45%: over 50 bytes per key. |
| Open addressing in chunks that are reallocated 10% larger | Fits 32 bytes, but each step retires a chunk. With a stalled reader that garbage has no useful bound, and chunks of all sizes fragment the memory. |
| One-line buckets of tags and 4-byte references | Needs a 67% load at all times, which splitting does not give. |
| A hash trie: 16-way nodes, 40-tag leaves, dense pages of 8 entries | Chosen. Three fixed sizes, growth in place, no tombstones, and scans in hash order. |

This misses the goal of one cache miss per hit: a hit reads the slot header, one or more nodes, a leaf and an
entry. Nodes, leaves and pages keep their type, so they are reused without a grace period, and memory that
tables have used never returns to the cache.

| Keys | Slots | Bytes per key | Highest over the last half of the load | ns per lookup, no value |
|---|---|---|---|---|
| 5 M | 16,384 | 29.3 | 30.1 | 44, 52, 55 |
| 50 M | 16,384 | 30.0 | 30.4 | 69 |
| 5 M | 1 | 29.9 | 31.0 | not run |
| 50 M | 1 | 30.9 | 30.9 | 159 |

The longest single operation, with tables growing into a full cache, takes 9 to 10 us (p99.99 5 us). That is
each operation's fastest of three identical runs; single runs showed 0.2 to 8 ms.

## Lookups

3 M keys, values of 256 to 768 bytes, batches of 100, copy included. A scratch program alternated the
variants 31 times in one process; these are the medians.

| Variant | ns per key |
|---|---|
| Roofline: one bucket line and 512 aligned bytes | 49 |
| The same with these sizes and alignments | 57 |
| Stages over 32 keys | 128 |
| **Stages over the whole batch** | **107** |
| The same with prefetches to L2, or non-temporal | 110, 106 |
| The same with a constant number of prefetches per value | 113 |
| The same without counting hits | 104 |
| Tag matching pipelined 8 or 16 keys ahead of the value prefetches | 130, 130 |
| Pipelined, prefetching only the first 64, 256 or 384 bytes | 171, 150, 128 |

Pipelining was expected to hide the arithmetic behind the values' misses, and lost. The result misses the
roofline by about 50 ns, which is what the lookup without a value costs. Under heavier load the committed
benchmarks, which also check each value, gave 163, 177 and 182 ns against a roofline of 68, 76 and 85.
A layout with entries inside the bucket could recover part of the difference, and is the next thing to try.

## Changes

Prefetching one key could reach only its leaf, and blocked on the nodes. Now `Prefetch()` collects keys and
runs the readers' stages over them when the first is needed. Three alternating runs, in ns:

| | Leaf only | Staged batch |
|---|---|---|
| Insert, 5 M keys | 420, 468, 496 | 170, 219, 235 |
| Overwrite of a cached value | 1,072, 1,245, 1,264 | 556, 604, 638 |

## Reserving memory for admitted keys

The worst case of one insert is 320 bytes, or 16 MB for 50,000 keys. A client can cause it once per table by
counting keys; beyond that it depends on the keyed hash. So the reservation is the worst case once per table,
plus 512 more, plus 38 bytes per key, against a mean of 30.

At first only inserts used a reservation up. The log counts every uncommitted put, so a burst of overwrites
took memory from the cache for good. Now every `Set()` does.

## Digests of long keys

In ns, the best of five runs:

| Key bytes | SipHash-128, new `EVP_MAC` context | Reused context | SHA-256 of secret and key |
|---|---|---|---|
| 32 | 170 | 112 | 83 |
| 64 | 185 | 108 | 127 |
| 1,024 | 601 | 539 | 870 |

OpenSSL's SipHash needs an allocation per key or a context per thread. Truncated SHA-256 needs neither and is
as fast for typical keys, given the processor's SHA instructions.
