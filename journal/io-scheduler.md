# Sharing the device, and reading from flash

## Problem

One device serves lookups, commits and background work from every core. Earlier fio runs on the
development machine showed 91 k reads/s at depth 32 (p99 0.6 ms) and 111 k at depth 128 (p99 1.8 ms);
durable writers falling from 10 k/s to 1.2 k/s beside depth-128 reads; and a read p99 of 1,044 us
beside 1 MB writes against 198 us beside 64 KB writes. Waking another core costs 13-23 us, so no core
may wait for another to hand it a token.

The limits below are derived from those runs. [device-limits.md](device-limits.md) checks them on a real device.

## Lookup depth

| Option | Outcome |
|---|---|
| A fixed share per core | Not built. At 64 cores the share is 1, so one batch's misses would run in series. |
| A shared token count | Not built. A busy core takes back each token that it frees, and a core without one has no completion to wake it. |
| A shared count, and a core may always use depth / active cores | Chosen. Two saturating cores settle within 5% of equal shares in the simulator. The total can overshoot for one round trip. |

The depth is 96, and 48 while any commit is in the device. Commits are neither queued nor split, so a
very large group commit can still raise read latency.

## Background pacing

Each class has a floor for the whole device: catch-up 32, cleaning 16 and scrubbing 4 MiB/s. They share
4 to 512 MiB/s more. A lookup that takes over 500 us multiplies that rate by 0.905 and any other by
1.001, which balances at 1% slow lookups: the controller tracks the 99th percentile without a histogram.
An operation costs at least 4 KiB, and the limit on a class's outstanding work is in bytes, so 32 small
reads run in parallel where only two 64 KiB pieces do. After 250 ms without a flash lookup, pacing stops
and pieces are 256 KiB.

## Filling the owner's cache

The plan was to copy values into pooled batches. Instead the finished read is itself the task, and lends
its buffer: no copy, and a 1 MiB value needs no second pool. At about 100 k misses per second and
machine, batches would rarely hold more than one value. At most 64 reports and about a quarter of the
buffers are in transit; further ones are dropped.

"The index still points at this location" is not enough to fill the cache. Once the read has completed,
nothing protects its segment, and after a reuse the same key can be at the same offset with the same
size. The owner therefore compares the segment's generation again. The planted bug
`fill_cache_from_reused_segment` omits that.

The first plan was to retry a flash read whose checksum fails. Segments are not reused during a read, so a
mismatch is damage, and the reader reports it instead.
