# The cost of a batched update: whole windows on busy cores, and cache misses

**The target of 6 us is missed.** Side by side with release 0.3.0, the busy time outside lookups fell from 10.1 to 7.9 us per update.

## Problem

An update of the main job takes about as much CPU time on three replicas as its 15 lookups. Its roofline is 3.7 us: the kernel, the index,
the cache, the cleaner, one copy and one checksum. The [commit window](commit-window.md) hardly applied to this job. It ended at 192 entries,
two thirds of them followed ones, which is under 2 ms at 650 k lookups/s per core. It also ended at any write that was not delayable.
An entry then waited up to three times more, for the spacing of sends and syncs, where no put can absorb another.

## Budget

One `cpu-clock` profile of the saturated main job after the changes below: three 2-core nodes, 1 M keys, cleaning, 689 k lookups/s per core, on a
**busy** machine whose shared L3 cache was used by compilers. Samples are assigned by their call stacks. An update makes about 2.1 entries.

| Part | ns per update | Largest items | In the roofline |
|---|---|---|---|
| Index and cache | 1,440 | Headers of the old and new cache blocks 370, search 240, copy 150 | Yes |
| Commits, ranges and their prefetching | 1,310 | Replica lines 320, entries 160 | No |
| Frontend, both ways | About 1,400 | `SlotOrder` 290, parsing 230, monitoring 120, copy 105 | The copy |
| Log: append, format, completion | 1,220 | Checksums 170. About 300 occur only under backlog, when entries are formatted late. | One copy and checksum |
| Disk submission | 910 | The exit to the hypervisor 190 | Yes |
| Cleaner | 860 | 1.3 survivors per update | 220 of it |
| Admission and reservations | 690 | None above 105 | No |
| Streams and peer framing | 670 | None above 75 | No |
| Footers, retained entries, slot state | 360 | | No |
| Retry ticks | 100 | | No |
| TCP, the loop, and lookups that become slower | About 2,100 | The remainder | 940 of it |
| **Busy time beyond that of the lookups alone** | **11,100** | | 3,700 |

Nearly all of the 50 hottest instructions are a prefetch or the first access to a line. No function outside the index has 2% of an update.
An entry visits its slot five times on the leader and four times on a follower, and lookups evict the slot's lines between the visits.

## Options

| Option | Result |
|---|---|
| **A busy core collects all writes in the window, of up to 512 KiB; sends are no longer spaced** | Chosen; see below. A write that is not delayable waits for at most two batch intervals there and one at the follower, as many as before. |
| **No deferral of a hot key during a window's flush** | Chosen with it. Deferring read the previous write and expanded the replica: about 0.6 us in a busy profile. |
| **Prefetch for stores to queues, the request table and the index entry; reuse `WriteChain`s; compute a slot state's address** | Chosen: 0.8 us together. By instruction in busy profiles, the table of positions took 345 ns and now none, a stall in `ApplyRecord()` 163 and now under 20, and the owner's accesses to chains 257 and now under 60. |
| **Prefetch the index only for slots that commit** | Chosen. With read leases a leader is visited up to four times per commit. Its gain was not measured, because the runs below had no leases. |
| Compile without 16-byte copies of structs, to avoid failed store forwarding | No gain. The stalls were waits for earlier stores that missed, which prefetching removes. |
| Link-time optimization | 0.4 us, and 4 to 5% of the whole job, with overlapping ranges. Not enabled: its cost in build time is unknown, and most tests do not run that build. |
| Followers sync at the end of each leader's window | Update p99 of 9 ms instead of 11, but 13 syncs per 1,000 updates instead of 7 |
| Stream blocks of 24 KiB, reads of 128 KiB and commits of 500 KiB; a window of 8 ms; tasks of 60 us | No gain resolved, in three trials each |
| A write window of 2 MiB | Not kept, and not measured by itself. By calculation, 1 MiB suffices for 1.4 M lookups/s per core at a mean latency of 9 ms. |
| Block frames in the log, one shared buffer, one shared checksum | Not built again: [parse-once.md](../frontend/parse-once.md) and [write-block.md](write-block.md). All checksums above take 0.35 us, and the per-slot work would remain. |
| Longer windows for more absorption | By calculation, 400 updates of 3 M keys have 79% distinct keys, 2,400 have 68% and 8,000 have 61%. The 20 ms limit allows about 3,000. |

## Results

An idle 32-vCPU VM ran one cluster per build, with 1 M keys, during cleaning and without follower reads. The clusters took turns for eight trials of 0.6 s at 500 k
lookups/s per core. Each row includes the previous ones. The window's limit was 1 MiB here. Times are medians of busy us per update.

| Build | Outside the read class | With its 15 lookups (range) | Log bytes | Syncs per 1,000 | Update p99, ms | Lookup p99, ms |
|---|---|---|---|---|---|---|
| 0.3.0 | 10.1 | 19.4 (17.8-20.8) | 1,548 | 28.5 | 9.3 | 2.2 |
| f8ea37df | 8.5 | 17.6 (16.2-19.6) | 1,408 | 15.3 | 9.8 | 1.2 |
| Whole windows | 8.7 | 18.4 (16.6-20.5) | 1,311 | 9.3 | 14.3 | 2.5 |
| Prefetching | 7.9 | 17.5 (16.7-18.5) | 1,311 | 10.2 | 14.8 | 2.8 |
| No 16-byte copies | 7.8 | 17.7 (15.9-19.0) | 1,312 | 9.5 | 14.1 | 1.9 |
| Link-time optimization | 7.5 | 16.8 (16.2-17.9) | 1,304 | 9.5 | 14.6 | 2.3 |

The idle clusters shared the CPUs of the measured one, which may explain the lookup tails. No build sustained 900 k on that VM.

**At that load the window saves no CPU time, and costs 4.5 ms of update latency.** It is kept for its disk traffic, and for its gain at saturation.
A faster idle VM switched it on and off in one running cluster with 1.5 M keys, in trials of 1.2 s:

| | Off | On |
|---|---|---|
| Peak in three runs, k lookups/s per core | 874, 434 (4 s of steal time), 843 | 1,002, 798, 885 |
| Busy us per update and its lookups there | 15.2, 28.1, 16.3 | 13.5, 17.6, 14.7 |
| The same at 650 k, in all trials with an update p99 below 20 ms | 15.4 (14.9-16.2; 4 trials) | 14.7 (13.2-16.4; 10 trials) |
| Lookup p99 in those, us; update p99, ms | 283-387; 7-8 | 220-492; 10-12 |

A limit of 512 KiB cost 14.6 to 14.7 us in its three trials, like an unlimited window, and shortens the window at high rates. So it became the default.

On a **busy** machine, nodes of 128 MiB took turns with the code before and after all changes. Beside the main job at 70 to 80% utilization, one synchronous writer
made 133, 167 and 151 puts/s before, and 151, 185 and 137 after. At about 45% it made 652, 654 and 458, against 506, 722 and 431. Closed loops with four
lookups per update made 494, 481 and 462 k updates/s, against 458, 462 and 521. So no loss was resolved for writers that wait.

On the faster VM, over half of the trials had an update p99 of 40 to 1,400 ms in every variant. The nodes wrote about 0.5 GB/s to one disk, and the generator replaced
its state file on that disk in each trial. The cause was not established here. Such a trial also overstates the cost, since it does the work of its warm-up late.

## Row updates and times to live

`WriteEvaluator::PrefetchValues()` searches the index for up to 32 updates together. One run of `row_updates` and of `put_cost --size-divisor 4` on
the first VM gave these ratios to a put. The earlier code was not in that run; on a busy machine it took 1.2 to 2.2 times a put.

| | `add_rows` | SGD | Row-wise Adagrad | Adagrad | SGD with a time to live |
|---|---|---|---|---|---|
| 400 skewed writers: rate; CPU time | 0.88; 1.18 | 0.81; 1.27 | 0.77; 1.35 | 0.69; 1.55 | 0.75; 1.36 |
| 32 uniform writers | 0.86; 1.15 | 0.87; 1.15 | 0.66; 1.49 | 0.64; 1.57 | 0.47; 2.09 |

SGD meets the target of 1.3 and the others miss it. Adagrad stores twice the bytes. The variants run from left to right on one filling disk, so
later ones may clean more; they were not profiled. A put with a time to live took 10.1 us against 9.2, or 1.10 times.

## Wrong guesses

- I expected 15 to 20% from whole windows. Writes that wait for 6 ms leave the CPU cache, and the client has already merged the hottest keys of a batch.
- I took the stalls after copies of structs for a problem of the compiler.
- A table of 32 KiB that every entry reads is not hot: between two bursts, lookups evict it.

## What remains

- The cores of a node end their windows at different times, so a request that spans two may need two replies. Ending them on one grid per node,
  with a different phase for each node, should save a send per request and a few ms of latency. That is unmeasured.
- The first lines of the replicas are spread over 5 MiB that all cores share. A dense array per core would take 0.5 MiB.
- By count of the code's operations, footers, manifests and cleaning submit about twice as many I/Os as commits do, while segments have 2 to 3 MiB.
- `SlotOrder` keeps a hash table entry for each write of a native batch.
