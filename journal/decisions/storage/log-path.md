# The CPU cost of a put in the frontend and the log

## Problem and method

The target is 4.5 us of busy time per update over three replicas. The runs are those of [cleaner-bytes.md](cleaner-bytes.md), at
0.5 M lookups/s per core. The host was shared: one binary measured from 6.6 to 10.2 us. So profile shares are scaled to equal lookup
time in the same profile, and some runs gave each node of one cluster another binary.

| ns per update, one profile each | Before | After, only leaders cache | After, followers cache too |
|---|---|---|---|
| Apply to the index and the cache | 1,400 | 1,130 | 2,010 |
| Prefetching for that | 420 | 630 | 850 |
| Disk submission in the kernel | 1,470 | 1,210 | 1,390 |
| Append and format | 960 | 1,010 | 860 |
| Cleaner | 1,070 | 700 | 640 |
| Admission | 190 | 250 | 280 |
| `malloc` | 160 | 180 | 90 |

## Changes

| Change | Gain by itself |
|---|---|
| A busy core spaces its commits, at first by 2 ms | 510 to 590 commits/s, not 740 to 1,490. A write costs the core about 40 us here. |
| No poll of all components per commit; one pass to format; slot state in one cache line | None that these runs resolve: appending took 910 to 1,010 ns before and 930 to 950 after. |
| Local writes are submitted and completed inline; buffers by size class | None. The inline completion first missed the cache on the write's own fields, which are now prefetched. |
| Contiguous entries in flight, tables in huge pages, and prefetching all durable entries of a slot | In one cluster, six runs: 7.3 us (6.1-8.5), against 8.4 (6.7-11.3) with the rows above and 8.2 (7.0-9.9) with none. The prefetch of a liveness bit fell from 122 to 72 ns. |

The interval is 1 ms. In one run each, 64 single puts in flight reached 52 k/s at 2 ms, 69 k/s at 1 ms and 66 k/s without spacing. At
1 M lookups/s per core, a batch reaches the limit of 128 KiB after 1.2 ms anyway.

## Result

"After" includes replication streams and the followers' caches. The first four rows have three alternating runs, the others one.

| | Before | After |
|---|---|---|
| Main job, us per update | 7.8, 8.0, 10.0 | 9.3, 7.2, 7.0 |
| Uniform updates, us | 10.8, 8.3, 11.2 | 7.3, 8.6, 5.5 |
| Write-only peak, k/s | 235, 275, 230 | 341, 296, 346 |
| Put p50 at 500/s, us | 680, 379, 676 | 549, 676, 494 |
| Values of 64 bytes; of 16 KB; write-only, us | 9.3; 68 | 8.1; 78 |
| 1 put per batch, write-only; 1,000 beside lookups, us | 42; 5.7 | 42; 4.3 |
| Pipelined `SET`, us | 7.3 | 7.2 |

The target is missed. Six more runs of the main job, with the new scheduler, gave 7.8 us (5.9-8.7), and so did streams alone (4.9-10.6).
Replacing a cached value on two more replicas takes about 1.1 us, which is about what the other changes saved. It buys half of the disk traffic.

`WritePacer` ([write-pacing.md](../frontend/write-pacing.md)) is removed. Beside a bulk load, the lookup p99 was 2.8, 1.1 and 1.2 times the undisturbed one,
with the load at 265 to 387 k puts/s. With the pacer and the old scheduler it was 0.5, 1.7 and 1.3 times, at 119 to 179 k/s.

## Not built in the first pass

| Option | Why not |
|---|---|
| Send each record's hash to the followers | All checksums of an update take about 140 ns. This would save an estimated 50. |
| Keep uncommitted entries in the batch buffer | It saves a copy, an estimated 180 ns, but entries that outlive the buffer must be moved. |
| One operation per batch and owner core | The frontend's whole share is 230 to 340 ns. A put whose slot cannot commit would hold the results and the memory of its batch, unless batches can be split. |
| Smaller commit marks | They take about 45 bytes per update and fill padding that would take 38. |
| A commit window that bounds padding at low rates | At 470 puts/s per partition, 2 ms would save a quarter of the commits by calculation, and 4 ms half. Each put would wait for it. |

## Second pass

### Method

Three 1-core nodes on an 8-vCPU virtual machine, 1 M keys, 0.5 M lookups/s per core and a write amplification of 1.5. One binary's busy
time per update varied from 5 to 11 us between vCPUs and minutes. So each node of a cluster ran another build, the builds rotated
over the nodes, and each node's `perf` samples were scaled to equal time in lookups and kernel sends. That resolves about 50 ns in a
component. Figures are nanoseconds per update, over three replicas.

### Changes

| Change | Gain by itself |
|---|---|
| Hash a batch in parts of 8 KiB while it is in the cache; prefetch marks, footer entries and survivors | Log 488 to 336, cleaner 1,184 to 1,075 |
| [Recycle cache blocks, and relocate through a handle](cache-replacement.md) | Cache 986 to 252, cleaner about 1,060 to 750 |
| One operation for up to 32 writes of a frame and owner core | Frontend 810 to 706, of which lookups take a part. Write-only, 1,079 before this pass and 589 after. |
| The cleaner runs as maintenance below an urgency of 0.375 | See below |
| Prefetch for keys of 17 to 256 bytes, at the price of a second digest | Peak of 40-byte keys: 8% below the first build without it (one run), 21 and 27% above with it |
| The square root of a victim's age | See below |

The first two rows and the index's faster search lowered the user-space time from 7,600 (7,170-7,790) to 5,950 (5,140-6,820) in six
profiles each.

Grouped writes needed the splitting that the first pass had avoided. An owner lists the operations that are partly done, and
reports their finished writes after 4 to 8 ms. Those writes then leave the write window.

#### The cleaner's class

Cleaning wholly as maintenance had failed ([scheduler.md](../frontend/scheduler.md)). Now only the steps move, and only while the headroom is ample.
Three alternating runs:

| | Commit class | By urgency |
|---|---|---|
| Update p99 at 0.8 M lookups/s per core, ms | 14.2, 27.8, 36.7 | 7.9, 6.1, 8.5 |
| Closed-loop peak, k lookups/s per core | 919, 825, 793 | 963, 1,129, 1,174 |
| Lookup p99 at that peak, ms | 1.5, 1.8, 2.5 | 2.5, 2.4, 2.4 |

#### Write amplification

`cleaning` measures Zipf updates just after uniform ones. A model of that, with 512 segments that are 50.4% full:

| Weight of the age | Uniform | Worst Zipf phase | Steady Zipf |
|---|---|---|---|
| Linear | 1.385 | 1.54 | 1.38 |
| Square root, with a fixed cost of 1/16 of a segment (chosen) | 1.385 | 1.47 | 1.365 |
| None | 1.385 | 1.52 | 1.50 |

So the target of 1.4 is 1% above the best possible for uniform updates, and an earlier 1.49 fits the transient. With the 274
segments of `--short` on two cores, the reserved segments alone raise the uniform figure to 1.43.

The real case, at a quarter of its size on 1-core nodes, gave 1.42 and 1.44, which misses the target. Shorter runs of about 30 victims gave
1.38 before the change and 1.45 after a first version of it, so only the model shows its gain. The lookup p99 was 1.1 and 3.9 ms during
cleaning, and 1.6 and 2.9 ms before it. That spread cannot resolve the target of 1.1 times.

`bulk_load` at that size had a lookup p99 of 295 us (274-342) undisturbed, 348 (332-602) beside the load and 283 (270-330) beside
the delete, in three runs. That includes the throttling of low-priority writes.

### What did not help

| Option | Result |
|---|---|
| A write window of 4 MiB instead of 1 MiB | It ends the stalls, but the write-only peak at depth 64 was 220 and 243 k/s against 266 and 253, and 264 and 273 with 512 KiB. A stall is backpressure on a core that is already saturated. |
| Link-time optimization ("Optimize the server across translation units", reverted) | Busy time 14,378 against 14,434, in eight profiles. The flat profile is cache and TLB misses, not calls. |
| A commit every 4 ms, whatever the load | Disk submission 852 instead of 1,127, and 2.6 ms more at the update p50 |

These were only bounded by a profile. The last two were built later, and reverted ([parse-once.md](../frontend/parse-once.md)).

| Option | Bound |
|---|---|
| Registered buffers and files | Pinning pages is about 5% of a write's submission. About half is the notification of the hypervisor, 20 to 80 us per write whatever its size. |
| Followers reuse the leader's record checksum | About 70, before the cost of sending it. The key's digest cannot be shared, since each node has its own secret. |
| Uncommitted entries stay in the batch buffer | About 130 |

### Result

Three 2-core nodes on an idle 32-vCPU machine, three alternating runs, before and after all changes but the first. The busy
time here includes the polls of the ring, which the earlier figure of 8.2 us did not.

| | Before | After | Valkey |
|---|---|---|---|
| `operation_cost`, busy us per update | 31.4, 9.9, 10.2 | 9.0, 8.9, 8.6 | |
| Its peak, k lookups/s per core | 652, 718, 796 | 785, 803, 964 | |
| `durable_write`, k puts/s per core | 72, 77, 88 | 85, 88, 99 | 43, 49, 51 |
| Its p99 at half of that, ms | 4.5, 3.6, 3.5 | 5.9, 4.7, 3.7 | 9.2, 7.3, 8.7 |

Both targets are missed: 4.5 us, and 3 times Valkey (1.8).

Write-only peaks of uniform puts on the small machine, one run each, against the first build. Busy time excludes the polls.

| Shape | k puts/s | us per put |
|---|---|---|
| 100 per batch | 277 to 321 | 8.9 to 7.2 |
| 1; 10; 1,000 per batch | 90 to 93; 237 to 257; 274 to 295 | 23.6 to 24.0; 10.4 to 9.5; 8.9 to 8.1 |
| Pipelined `SET` | 264 to 300 | 9.2 to 7.7 |
| TLS | 215 to 292 | 9.4 to 8.0 |
| Values of 64 bytes; of 16 KiB | 621 to 642; 26 to 25 | 4.1 to 3.7; 67 to 73 |

A single put pays for its own TCP messages. Values of 16 KiB move 1.3 GB/s through the one disk.

#### Saturation

At the closed-loop peak of the main job, an update cost 8.0, 6.8 and 6.9 us, against 7.8, 10.9 and 8.5 for release 0.2.0. Saturated
cores therefore do not explain the 18 to 21 us of [measurements-0.3.0.md](../../measurements/cluster/measurements-0.3.0.md). The run of 31.4 us above, the first on a new
machine, has the same signs as those: update latencies of seconds, and 4.1 KB of disk traffic per update instead of 2.1. That
suggests catch-up or file growth on a slow disk. It was not established.

### The profile after the second pass

Three profiles of that code at a write amplification of 1.35, less a read-only profile. The host was slow and the profiler adds
its own cost, so the second column is scaled to the 8.9 us of the idle machine. The last is the experiment without failure handling
that the target came from, on tmpfs. The stand-alone model, with a flat index and no per-slot state, took 3.3 us in all.

| us per update | Profile | Scaled | Experiment | What remains |
|---|---|---|---|---|
| Kernel network | 2.0 | 1.5 | 1.5 | Three copies of the value through loopback TCP |
| Kernel disk and ring | 2.1 | 1.5 | 0.6 | One exit to the hypervisor per write, which tmpfs lacks |
| Replication and transport | 2.3 | 1.7 | 1.0 | See [replication-streams.md](../replication/replication-streams.md) |
| Log state: admission, prefetch, apply | 1.3 | 0.9 | (in the row above) | Slot state, retained log, footer and live bytes, each in a page of its own |
| Formatting, copies, checksums, marks | 1.3 | 1.0 | 0.6 | Two copies and two checksums per replica |
| Index | 1.1 | 0.8 | 0.7 | Five dependent TLB misses per replica, with the cache's blocks |
| Cache | 0.3 | 0.3 | 0.3 | Three replicas now cost what one did |
| Cleaner | 0.8 | 0.6 | 0.9 | One search and one copy per survivor |
| Frontend | 1.0 | 0.7 | 0.9 | Validation, the slot hash, one copy and the reply |

No user-space function has more than 6% of an update. Further gains need fewer pages per put: one structure for a slot's
replication and log state, and a record that is formatted once for the stream and all three logs.

## The current profile against the model

This is 3b75cad, with [compact replicas](../replication/compact-replicas.md), credits and [put absorption](../replication/put-absorption.md), on three 1-core nodes of
the 8-vCPU machine with 1 M keys. Cells are medians (ranges) of five profiles, in us per update over three replicas, without the
event loop's polling. They are not scaled. The main job runs at 0.5 M lookups/s per core, less a read-only profile, which makes its
network row uncertain. Busy time is from separate runs without the profiler. The series had 1.6 s of steal time.

| | Main job | Uniform puts alone | The same, 16 KiB | Experiment |
|---|---|---|---|---|
| Kernel network | 0.87 (-0.19-1.76) | 1.72 (1.61-2.60) | 27.3 | 1.5 |
| Kernel disk | 1.56 (1.06-1.68) | 0.78 (0.70-1.38) | 7.2 | 0.6 |
| Other kernel time | 0.01 (-0.31-0.20) | 0.35 (0.31-0.70) | 6.9 | (in the row above) |
| Replication and transport | 1.60 (1.30-1.90) | 1.48 (1.40-1.75) | 5.2 | 1.0 |
| Log state: admission, prefetch, apply | 1.36 (1.09-1.71) | 1.46 (1.32-1.66) | 4.9 | (in the row above) |
| Formatting, pending entries, marks | 0.69 (0.56-0.80) | 0.72 (0.68-0.88) | 5.0 | 0.6 |
| Copies and the rest of libc | 0.37 (0.09-0.50) | 0.34 (0.31-0.41) | 15.5 | (in formatting) |
| Checksums | 0.28 (0.24-0.36) | 0.31 (0.28-0.37) | 8.7 | (in formatting) |
| Index | 1.02 (0.77-1.20) | 1.30 (1.18-1.53) | 2.2 | 0.7 |
| Cache | 0.29 (0.24-0.33) | 0.29 (0.28-0.35) | 1.6 | 0.3 |
| Cleaner | 0.07 (0.05-0.14) | 0.08 (0.08-0.09) | 0.3 | 0.9 |
| Frontend | 0.33 (0.07-0.49) | 0.28 (0.24-0.37) | 1.6 | 0.9 |
| Other | 0.21 (0.10-0.37) | 0.40 (0.38-0.65) | 4.8 | |
| Sum of the medians | 8.7 | 9.5 | 91 | 6.5 |
| Busy time | 9.8 (4.7-10.9) | 9.2 (8.1-12.0) | 88 (70-108) | 5.5 |

The rows group symbols by name, and differently from the table above, so compare only within a table. The disks were about a
quarter full, so the cleaner found few survivors, and its row understates a half-full disk.

**The target of 4.5 us is still missed, by a factor of two.** The largest excess over the experiment is replication and log state, at
3.0 us against 1.0. The disk submission follows with 1.0 more, and formatting with its copies and checksums with 0.7. The four largest
functions of the server only load state ahead of its use: `LoadBlocks()` 0.46, `LogPartition::Prefetch()` 0.37, `LoadBatch()` 0.30 and
`PrefetchReplicas()` 0.28. What remains in user space is thus mostly a matter of how many cache lines and pages a put visits.
Removing repeated passes over its bytes gained nothing measurable ([parse-once.md](../frontend/parse-once.md)).
