# A block of writes as the unit of admission, and the cost of a batched update

## Problem

A batched update took 9.4 us of busy time over three replicas, against a roofline of 3.7, and so half of the main job's time. A put with a
time to live took 1.8 times a plain one. Keys under one hash tag took 3.5 times as long in the index and the cache.

The main job at dfcd1bf, on three 1-core nodes of a busy machine, with 1 M keys and 0.5 M lookups/s per core, took 9.8 us per update:

| Part, by call graph | ns per update | Largest items |
|---|---|---|
| Disk submission | 1,379 | The exit to the hypervisor, 644. There were 0.034 commits per update. |
| Application to the index and cache | 1,279 | Block headers 232, value copy 190, search 155, retained log 68 |
| Replication | 1,127 | None above 75 |
| Cleaner | 780 | 1.5 survivors per update |
| Append | 597 | Checksums 133, copies about 110 |
| Prefetching of slot state | 416 | |
| Marks, seals and completions | 289 | Marks about 150 |
| Admission | 199 | |
| Frontend and peer framing | 213 | |
| Remainder: TCP, the loop, and colder lookups | About 3,500 | |

## Options

| Option | Result |
|---|---|
| One shared buffer and one checksum for frontend, streams and log | Not built again. [parse-once.md](../frontend/parse-once.md) built both: the shared buffer lost 0.5 to 0.8 us, and the shared checksum saved under 0.08 and lets one bad processor corrupt three replicas. |
| One log frame, one retained node and one commit for a block of many slots | Not built. The 21% that `MSET` saves needs one slot. A block of the main job has about as many slots as entries, and each needs its own position, epoch check and index search. What a block could share (frame headers, retained nodes, stream windows, admission) is about 0.5 us above, for a new format and a second way to commit. |
| Commit inside the handler of a sync or an acknowledgement | Not built. The poll that does it costs 43 ns per update, and it is what lets a long commit yield to lookups. |
| **Admit a block that is grouped by slot** | Chosen. It removes entries instead of making them cheaper, which saves every later part. |

With Zipf 0.99 over 3 M keys, the 3,200 updates of 8 ms at 400 k/s have about 62% distinct keys by calculation. dfcd1bf logged 86% of its updates at 100 k/s.
It absorbed a put only by holding it, which expanded the replica and cost a retry tick, and the first put of each key kept its own entry.
The gain of a block depends on its size, and so on the commit window.

## Changes

Shares are from profiles of updates alone on a machine with a load average of 40 to 130, in ns per update. One binary varied by a factor of
two there, so only the functions that a change concerns are compared, in one or two profiles each.

| Change | Functions | Before | After |
|---|---|---|---|
| Prefetch the expiry table with the table of keys | Searches for a put with a time to live | 1,359 | 143 |
| Do not adjust the table limit after each expiry time | `GetRequiredBytes()`, `AdjustTableLimit()` | 113 | Under 20 |
| Puts with a time to live travel in groups | Frontend | 424 | 218 |
| An overwrite keeps the slot's prefetched searches valid, and long runs of one slot are prefetched | Index and cache under one hash tag | 3,063 | About 2,030, in a slower run |
| A replay window of four times the size, whose older half gets new marks at once | `QueueMarks()`, `AddMark()` | 115, 105 | Under 47 |
| Fill retained nodes in place | `RetainedLog::Add()` | 95, 76 | 54, 39 |
| 32 slots per commit step instead of 16, and the next step's state ahead | Loads of the index and of slot state | 783, 833 | 792: no gain resolved |
| Survivors in writes of 252 KiB and footers of 128 KiB, from 512 MiB per partition | Disk submission | | Not resolved. By count, it saves 9 of about 32 background operations per segment, for 3 MiB. |
| Bounds of expiry times in an array | `ExpiryTables::Set()`, `GetEarliestExpiry()` | 306 | Not profiled |

A mark is now renewed earlier than it must be, so that most seals visit no slot. I assumed that the storage model covered that, but a probe showed that
its disks are too small. `IdleSlotsSurviveSealsThatRenewNoMark` loses power during a write at each phase, and catches `renew_too_few_marks`.
 The longer replay window makes a restart read up to 50 MB of log per node instead of 13, unless segments are larger.

## Result

All changes together, without a commit window, on an otherwise idle 32-vCPU machine: three 2-core nodes, 750,000 keys, trials of 1 s, three
alternating runs. The second build also has a few unrelated commits. Cells are each run's figure, in order.

| | 43e684d | df6564d |
|---|---|---|
| `operation_cost`, busy us per update | 15.9, 15.2, 12.3 | 12.5, 27.8, 12.6 |
| Its lookup p50, us; p99, ms | 391, 373, 157; 70, 129, 56 | 153, 528, 126; 22, 102, 67 |
| Its peak, k lookups/s per core | 537, 460, 577 | 586, 561, 707 |
| `put_cost`, Zipf, us | 10.7, 11.0, 10.8 | 9.6, 11.3, 9.7 |
| Its log bytes per update | 1,551, 1,532, 1,542 | 1,493, 1,527, 1,503 |
| Uniform | 15.5, 14.5, 13.5 | 13.8, 15.0, 12.0 |
| Uniform, with a time to live | 17.1, 18.1, 18.8 | 13.8, 12.9, 10.8 |
| Uniform, one hash tag | 10.5, 11.1, 10.1 | 7.8, 11.1, 10.8 |

**The target of 6 us is missed by a factor of two, and only the gain with a time to live exceeds the noise.** Such a put took 0.9 to 1.0 times a
plain one. That flatters it: the first build has 1.1 to 1.4 here, where other runs gave 1.5 to 1.8, probably because the plain variant runs
first and cleans more. The run of 27.8 us had update latencies of 1.5 s and 50% more disk traffic, which suggests catch-up; the cause was not established.

Both builds are far slower than the figures of dfcd1bf from another machine, which was not in this series. Without a window, a block has at most 32 writes,
so it removed no more entries than holding did: the log shrank by only 2%, as it did with uniform keys.

Hedging clients now keep read leases on all slots, so every commit first invalidates its keys. In one pair of profiles on the busy machine, replication
and its prefetching took 4.0 us per update by default, or 2.8 scaled to equal lookup time, and 1.6 with `follower_reads` off.

## What remains

- Measure against dfcd1bf on one machine, and with a commit window.
- The entries of one slot that commit together are still applied in one task, so a burst under one hash tag can delay lookups.
- A write window of 1 MiB holds about 1,400 puts, which limits a core to 100 k puts/s if each waits for 14 ms.
- `GrantHolder::ApplyUpdates()` reads entries that it has not prefetched: about 0.3 us in that profile.
- Row updates do not prefetch their index entries at admission.

## Wrong guesses

- I expected cache misses of slot state to explain replication's share. With all keys in one slot it still took 920 of 1,222 ns.
- Many of the hottest instructions are 16-byte loads of a struct that narrower stores have just built on the stack. Such a load waits for all
  earlier stores, including those of a value's copy. Only two were removed; the wait probably moves to the next one until all are gone.
