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
