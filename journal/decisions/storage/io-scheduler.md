# Sharing the device, and reading from flash

## Problem

One device serves lookups, commits and background work from every core. Earlier fio runs on the
development machine showed 91 k reads/s at depth 32 (p99 0.6 ms) and 111 k at depth 128 (p99 1.8 ms);
durable writers falling from 10 k/s to 1.2 k/s beside depth-128 reads; and a read p99 of 1,044 us
beside 1 MB writes against 198 us beside 64 KB writes. Waking another core costs 13-23 us, so no core
may wait for another to hand it a token.

The limits below are derived from those runs. [device-limits.md](../../measurements/storage/device-limits.md) checks them on a real device.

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

## Limits that follow the device

The depth of 96 and the 500 us above fitted one device. They capped a faster one, and kept background I/O at its floors on a
slower one. Each lookup also wrote a cache line of all cores four times.

`DepthController` now scales each core's depth by its target latency over the measured one, so the cores share nothing. The
latency limit is a multiple of the fastest read seen, and 500 us at least. Only simulated devices of other speeds have tested that.

Uniform lookups on three 2-core nodes that share one disk of an 8-vCPU VM, on a loaded host. Each row alternated with the fixed
depth, three runs of 1.2 s with 8 batches in flight. fio made 73 to 146 k reads/s between the runs.

| Target latency | k reads/s | With the fixed depth | Busy share of the cores | With the fixed depth |
|---|---|---|---|---|
| 1 ms | 72, 74, 78 | 83, 81, 91 | 0.12 (one run) | 0.15-0.16 |
| 1.5 ms | 65, 58, 62 | 81, 63, 75 | 0.20-0.25 | 0.15-0.16 |
| **2 ms** | 71, 49, 70 | 81, 63, 75 | 0.20-0.27 | 0.15-0.16 |
| **2 ms**, repeated | 72, 70, 92 | 68, 69, 67 | 0.21-0.30 | 0.16-0.17 |
| 2.5 ms | 57, 59, 73 | 68, 69, 67 | 0.25-0.26 | 0.16-0.17 |
| 4 ms | 68, 77, 77 | 79, 100, 81 | 0.29-0.33 | 0.14-0.17 |

The guess that a deeper queue is harmless was wrong. At 4 ms it exceeded the block layer's 256 requests, and a profile had a quarter
of all CPU time in io_uring's kernel workers. On this disk the adaptive depth gains nothing and costs CPU time, and it reached 63
to 96% of fio's rate in the repeated series. A cap from the device's `nr_requests` was not tried.

## Large requests

Lookups shared one queue, so a small batch waited for all reads of a large one. Large requests and values now have their own queue,
half of the read buffers, and a shallow depth while small lookups occur. Batches of 6 at 10 k lookups/s, beside batches of 2,000:

| Load of large batches | p99 of the small ones before, ms | After, one run |
|---|---|---|
| None | 1.8, 1.2 | 0.8 |
| 20 k lookups/s | 50, 20 | 1.2 |
| Closed loop | 41, 57 | 1.6 |

The closed loop made 67 k lookups/s there instead of 73 to 103 k. Large values were not timed.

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

## The resulting rules in 0.4.0

The I/O scheduler's *latency limit* is five times the fastest read that the node has seen, and at least 500 us.

| I/O | Limit |
|---|---|
| Commits | None |
| Lookups | Each core adapts its queue depth, from 4 to 512, so that the mean latency is 4 times the latency limit, or twice the limit while commits are in the device. |
| Lookups of a request of over 128 keys, or of a value of 64 KiB or more | A separate queue. Such a request stops at half of the core's limit on queued lookups. While the node also has small lookups, its depth starts at 4 and aims at half of the latency limit. |
| Transfers, cleaning, scans and scrubbing | While the node has flash lookups, each has a minimum rate. They share a further rate, which falls while over 1% of lookups exceed the latency limit. While lookups queue for the device, transfers get a quarter of their depth.

A lookup writes only its own core's counters, which the other cores sample once per millisecond.
