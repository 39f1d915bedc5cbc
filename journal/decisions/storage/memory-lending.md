# Lending idle memory to the cache

## Problem

With 8 times more data than memory, a 549 MiB node gave 143 MiB to buffers and reserves and 184 MiB to the cache. Yet its
resident memory peaked near 500 MiB. Memory that the index had once used never returned to the cache.

## Options for the reserves

| Option | Verdict |
|---|---|
| Lower each reserve's admission limit while its memory is lent | Not built. It keeps a static bound, but needs a recall protocol in the client budget, the uncommitted entries and the links, whose thresholds all derive from their sizes. |
| Smaller reserves | Not built. Bursts need them. |
| **Feedback on the resident size** | Chosen. One mechanism covers every reserve, and whatever the allocator holds. |

The heap of each cache can grow past its budget, a huge page at a time. The tables cannot, so a recall only evicts, and a
restart needs no loan. A thread of its own polls every 4 ms, since faulting in a page can block for milliseconds.

The limit is then kept by a margin instead of a proof: 8 MiB, and 8 MiB per core. Once a quarter of the margin is used, a
recalling core does nothing else. The cores also cover for [a starved polling thread](#a-starved-polling-thread).

## Results

Three nodes of 2 cores and 549 MiB, with 8 M keys, shared an 8-core VM and one disk. The hit ratio is over 8 s at 150,000
lookups per second, after 30 s at the peak rate. Each figure is one run.

| Version | Index, MiB | Cache, MiB | Peak resident, MiB | Hit ratio |
|---|---|---|---|---|
| Before | 222 | 184 | About 500 | 0.811 |
| [The smaller index](index-layout.md#twenty-bytes-per-key) alone | 151 | 249 | 495 | 0.827 |
| With lending | 151 | 272 to 276 | 524 | 0.834, 0.836 |

A burst of 25,600 updates in flight recalled 4 MiB, and a rejoin under load up to 10 more. The peak was then 526 MiB.

The goals of 65% and 0.845 are missed: the cache has 50%. The guess that most of the 143 MiB was idle was wrong. About 90 MiB
are resident. By their budgets, the larger parts are the program, the request tables, the retained log, the read buffers and the slots' state.

At 20 times the memory, with 20 M keys, the index takes 377 MiB and the cache 58, half of it borrowed. The hit ratio was 0.64 over
the first 25 s. That fits only because a large index now keeps 4 MiB and a 32nd for writes in flight, instead of a tenth.

## A small node exceeded its limit

Soon after lending was added, a 64 MiB node with 2 cores and 3,400 clients exceeded its limit in 7 of 8 runs. The guess that the
lender reacted too late was wrong: `/proc/PID/smaps` showed empty loan regions, but two fully resident arrays of 5 MiB. A small node
had one replica array per core, with pages on demand. Slots interleave, so each core touched every page. All nodes now share one array.
The peaks were 63.7 to 65.8 MiB before and 59.2 to 60.6 after, in 8 runs each, and 55.6 to 57.8 in 4 runs of release 0.2.0.

## A starved polling thread

While the thread did not run, nothing recalled the loan, so a burst could exceed the limit by up to the loan.

| Option | Verdict |
|---|---|
| Lend only what the reserves can never need | Not built. By the budget, that is nothing. |
| A higher priority for the thread | Not built. It needs a privilege. |
| **A timer on each core** | Chosen. While memory is lent, it checks the age of the last poll every 2 ms. If that exceeds 5 ms and a quarter of the margin is used, the core recalls the loan itself. |

The thread of a 256 MiB node was stopped with `ptrace`. Then came 3,400 idle clients, 100 that never read, and 100,000 puts. Two runs each:

| Version | Loan at the stop, MiB | Loan at the end, MiB | Peak resident, MiB |
|---|---|---|---|
| Before | 13, 11 | 13, 11 | 248.5, 246.5 |
| With the timer | 13, 11 | 3, 1 | 243.5, 243.8 |

### Without a mutex

The timer first shared a mutex with the thread, which held it while it read `/proc` and faulted in a huge page. A thread that
was preempted there blocked every core that tried to recall, for as long as the starvation lasted.

| Option | Verdict |
|---|---|
| `try_lock` on the core | Not built. The core would go on allocating, and nobody would recall. |
| A flag per loan | Not built. The loan that the thread is extending could still not be recalled. |
| **Each loan belongs to its core** | Chosen. The thread only posts "shrink to at most this size" and "this further page is backed". A core drops an offer that its own recall has overtaken. |

The core now releases recalled pages itself. Before, that took the thread's next poll, or the watchdog's. A unit test stalls
the thread inside a poll and waits for the core's recall.

## Where the memory is, and the steady hit ratio

The hit ratio of 0.835 above was blamed on the cache's size. That guess was wrong: the cache was not warm. With 8 M keys,
a lookup still finds a key that was never read in one case of eight after 15 M lookups. One run of the same cluster:

| Lookups so far, M | 5 | 11 | 17 | 24 | 31 | 38 | 44 | Then, at 250 k/s |
|---|---|---|---|---|---|---|---|---|
| Hit ratio of the last 9 s | 0.774 | 0.830 | 0.839 | 0.848 | 0.854 | 0.858 | 0.859 | 0.860 |

So the goal of 0.845 is met, and the benchmarks now warm the cache until the ratio stops rising. The same node's
`/proc/PID/smaps`, in MiB; anonymous mappings were attributed by their sizes:

| Cached values | Free blocks and ghosts | Index | Margin, not resident | Program and libraries | Request tables | Read and write buffers | Replicas | Other |
|---|---|---|---|---|---|---|---|---|
| 287 (52%) | 11 | 151 | 27 | 17 | 13 | 10 | 5 | 28 |

A share of 65% is 357 MiB. Beside this index, that leaves 41 MiB for the 111 of the last seven columns, so the goal
is missed, and no device limit explains it. Halving the margin and the request tables would reach 56%, which raises
the ideal hit ratio from 0.881 to 0.886; at 65% it would be 0.897. It would also halve
the time for a recall and the window for retries, so it was not done.

## The highest possible share

The same node under the main job, after 16 M lookups. The sources are `smaps`, `INFO`, and `heaptrack` on a restarted node.

| Use | MiB | Is it idle? |
|---|---|---|
| Cached values, with 23.9 of headers | 283.9 | |
| Index | 151.1 | |
| Margin, not resident | 26.9 | Yes, but only it keeps a burst within the limit. Bursts and a rejoin used up to 6 of it; two cores can fault in 8 per poll. |
| Program and libraries | 17.7 | Partly. They are file pages, so unmapping them would lower the resident size and free nothing. |
| Free blocks of the cache, and slot headers | 13.1 | No. A reserve that tolerates 16 times more sweeps cached 2% fewer values and hit 82.3% instead of 83.3 in the microbenchmark. |
| Request tables | 13.1 | No. These rings are the window for retries. |
| Retained log | 7.2 | No. This ring is the window for catching up without a copy. |
| Flash read buffers | 6.3 | At low load. They are pre-faulted, mostly as huge pages. |
| Replicas | 5.0 | No |
| Log and cleaner buffers | 4.0 | No |
| Ghosts | 3.2 | No |
| Slot tables and liveness maps | 3.8 | No |
| The remainder: pools, maps, links, rings and stacks | 13.7 | Not attributed |
| Limit | 549 | |

| If the cache also had | Its share |
|---|---|
| Nothing more | 51.7% |
| The whole margin | 56.6% |
| Also every buffer and the whole remainder | 61.0% |
| Also the request tables and the retained log | 64.7% |
| Everything but the index | 72.5% |

So 65% cannot be reached at this size: a node without a margin, buffers, deduplication or catch-up would still miss it. The budgets stay as they are.

## The loan did not return after a burst

The memory that was really idle appeared only after a burst: 2 s with 25,600 updates in flight, then 3 s of pipelined RESP lookups
with 64 connections per thread. The allocator kept the freed pages, so the resident size stayed at the target and nothing was lent again.
The polling thread now calls `malloc_trim()` 30 s after it first finds the target exceeded. That holds each arena's mutex in turn,
which is why it does not follow every recall. The loans of the three nodes in MiB, one run each:

| Version | Before the burst | After it | 20 s later | 40 s later | Peak resident |
|---|---|---|---|---|---|
| Before | 34, 32, 32 | 4, 4, 0 | 4, 4, 0 | 4, 4, 0 | 528 |
| With the trim | 34, 34, 34 | 2, 0, 8 | 4, 0, 8 | 14, 10, 16 | 527 |

The slowest batch of the 20 s with the trim took 12 ms, and that of the 20 s before 11 ms. The guess that the trim would return
the whole loan was wrong: it returns a third. After a weaker burst, `heaptrack` found 10 MiB still allocated in pools, 6 of them in
`PendingEntryPool`. Shrinking idle pools was not built.

## Returning the index's memory

Free lists scatter the unused objects, and the heap needs one range. So a compaction moves every object below a boundary, checks by
count that all above it are free, and waits for the readers. Slabs keep their type, so the lower ones can lack leaves; it then tries
a higher boundary. In a unit test with 8 MiB, deleting ten of eleven keys grew the cache from under 2 MiB to 6.5. Dropping nine of ten
slots grew it only to 4.3.
