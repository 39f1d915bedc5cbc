# The CPU cost of a replicated write

## Problem

`ranking_memory` peaked at 0.60 M lookups/s per core, while reads alone exceeded 1.8 M. With 15 lookups
per update and three replicas, each lookup carries 0.2 replica writes, so writes took most of the time.

Roofline for one lookup on this machine, where a node gets 29 distinct keys per message:

| Part | us |
|---|---|
| TCP message, 10 to 12 us over 33 drawn keys | 0.33 |
| Index lookup and copy | 0.10 |
| 0.2 replica writes at about 1.5 us (TCP, two checksums, three copies, index update, disk submission) | 0.30 |

That is about 1.4 M lookups/s per core, an estimate. Five times Valkey's 0.3 M within the latency bound
would need more than all of it.

## Cause

The profile was flat except for the first access to each object: `GetLogState` 9.6%, `DispatchSlotMessage`
4.4%, `TableEditor::Find` 4.2%, `FormatItem` 3.4%. A core of a 3-node cluster has 8,192 slots. A write
visits its slot five times (append, format, durable, acknowledge, commit), and the values that are read
meanwhile evict it from the 1 MiB L2 each time. Each visit was a chain of three to eight dependent misses.

## Changes

One 3-second closed-loop run each: 1 M keys, 3 nodes of 2 cores, with other work on the machine. Repeated
runs of one binary differed by up to 25%, so the profile shares are the better evidence.

| Step | Peak, k lookups/s per core | Profile |
|---|---|---|
| Prefetch replicas, log states and entries in stages, for 32 messages, writes or swept slots at a time; prefetch in the log writer | 587 | `GetLogState` 9.6 to 1.3%, `DispatchSlotMessage` 4.4 to under 0.4%; the log writer's shares did not move |
| Keep GCC from dropping prefetches | 711, 614 | `FormatItem` 4.4 and `FormatEntry` 2.7% to under 0.5% each; prefetching 1.8% |
| Prefetch the index for commits that wait for the local disk; handle durable slots 64 per task | 666, 729, 692, 886 | `Find` 4.5 to under 0.9%; read p99 at peak from 3.6-4.3 to 1.3-1.9 ms |

- **GCC deleted the prefetches.** It infers that a function whose only action is `__builtin_prefetch` has
  no side effect, and removes its calls. The function was missing from the profile. An empty `asm volatile`
  in `PrefetchBytes` keeps it.
- **Wrong guess:** that followers commit when the commit notice arrives. Under load the notice often
  precedes their own sync, so they commit on durability, where nothing was prefetched. That step also ran
  as one task per group commit, of 320 us on average under the profiler.

## Rejected: spacing out peer sends

The kernel's share is 38 to 40%. Holding a busy connection's output for up to 250 us, with bursts exempt,
was committed and reverted ("Space out the sends of a busy peer connection").

| Interval | Peak, k/s per core | Kernel share | Read p99 at 3.3 M/s |
|---|---|---|---|
| None | 729, 692 | 39.0%, 39.0% | 831, 758 us |
| 250 us | 747, 721 | 37.6%, 37.8% | 758, 766 us |

A gain of 2 to 4% did not justify a new stream state and later acknowledgements. One loop iteration already
batches well at these rates.

## What remains

Inclusive shares at 886 k/s per core: sending 21%, receiving 12% (half of it the ACKs that `recv` sends),
lookups 12%, committing 10%, prefetching log state 4%, disk submission 5%, formatting 4%. No user-space function but
the lookup has more than 4% of its own.

## Second pass

Annotated profiles showed loads that no prefetch covered, and work on data that had left the cache. Shares are of all samples
on a shared machine, at 400 to 420 k lookups/s per core; throughput there varied by more than any one gain.

| Change | Before | After |
|---|---|---|
| A slot's entry list stayed on the heap once it had held three entries. It now returns to its inline storage. | `QueueEntry` 0.9%, `Append` 0.6% | Under 0.2% each |
| A small entry is formatted when it is appended, into the free half of the batch buffer. Completing a commit touches no entry. | `PrefetchItems` 0.7% | Under 0.2% |
| An entry and its mutations are one allocation, from size classes. | Pool 0.8%, `malloc` 0.5% | Pool 1.6%: no gain by itself |
| XXH3 chooses AVX2 or AVX-512 at run time. In a loop by itself, 540 B and 100 kB take: | 37 ns, 5.2 us | 26 ns, 1.9 us |
| Live bytes per segment are in a dense array. | `ApplyRecord` 0.8% | 0.6% |

Together they lowered the user-space cost of writes from 4.1 to 3.6 times that of the lookups in the same profile. On an idle
machine, prefetching fell from 8.3, 7.1 and 5.9% to 5.1, 5.6 and 5.8%; the peak rate did not change by more than its noise.

- **The vector checksum first made things worse.** Its share of the profile did not fall, and a microbenchmark ran the SSE
  version five times slower after one call of it: Debian's library returns without `VZEROUPPER`. The wrapper now executes one.
  The profiles here, and the third to fifth rows in cleaner-pipeline.md, still had that fault.
- A first version grew the slot's state by 16 bytes. That raised the minimum memory of a node, and the simulator's nodes refused to start.

Peer messages are not worth batching further: a core made about 3,800 peer sends per second, of 11 KiB on average, against
12,700 replies to lookups.

### Long tasks

A temporary log of tasks over 50 us, at 600 k lookups/s per core during cleaning:

| Task | Count in 1.6 s | Median, us | Change |
|---|---|---|---|
| Receiving | 8,926 | 77 | Peers are read 32 KiB at a time. A read that continues a message is no longer copied. |
| Sending, or handling buffered input | 6,323 | 72 | The same; a send over loopback includes the receiver's side and cannot be split |
| Sweeps and the partition's poll | 2,623 | 60 to 75 | 32 slots per sweep, not 64. The sealer checks 1,024 slots per task, not all. The cleaner looks up 192 keys, not 512. |
| Formatting | 1,385 | 92 | 192 frames or 64 KiB, not 512 or 128 |

Without the smaller peer reads, these changes lowered the share of long tasks at the peak from 3.7, 3.2 and 3.7% to 2.9, 1.8 and 1.5%,
and the lookup p50 from 211, 183 and 186 us to 163, 137 and 125 us. At 150 k lookups/s during cleaning, 0.6 to 0.8% were long
before them, mostly single sends and receives. Tasks of a millisecond occurred in every kind, so they are probably preemptions.

### What remains

Shares of all samples at the peak, during cleaning, on an idle machine: idle polling 21 to 24%, kernel networking 24%, disk
submission 8%, the log 8%, lookups 6%, prefetching 5%, copies 5%, cleaning 3%, replication 3%, the frontend 3%, the index 3%.
Reads alone cost about 0.4 us per lookup, and a replica write with its cleaning about 4.5 us, against 3.4 that 1 M lookups/s
would allow. The idle time is the device's ([cleaner-pipeline.md](../storage/cleaner-pipeline.md)). Logging only the last of several
concurrent puts of a hot key came later ([put-absorption.md](put-absorption.md)).

`ranking_memory --short`, alternating with release 0.1.0 on the shared machine (load average about 60), showed no gain beyond the
noise. The peak was 678, 602 and 425 k lookups/s per core against 612, 502 and 623. The rate within 1 ms was 291, 405 and 0
against 255, 229 and 125.
