# Catch-up that converges

## Problem

Tests of release 0.2.0 found, on real processes:

| Case | Result | Cause |
|---|---|---|
| A slot of 1,000 keys at 245,000 writes/s | No third voter in 121 s | Replay had a fixed pace of 8,192 entries/s. |
| Moving a 442 MiB slot under peak writes | 21 restarts, unfinished after 200 s | A copy was abandoned when its buffer of concurrent writes filled. |
| A follower misses one 1.6 MB `MSET` | A failover of 6 to 15 s | An entry of several frames was not retained. |
| 30 s of absence, with data 8 times memory | 209 s on two voters | The retained log had wrapped, and copies had 9,000 disk reads per second. |

## Options

| Question | Option | Verdict |
|---|---|---|
| Rate | A higher constant | Moves the threshold. |
| | No limit | Saturates the disk; see [migration.md](migration.md#the-wrong-guess). |
| | A constant plus twice the core's write rate | Chosen. With slots served in order at m times the write rate, an absence T takes T (exp(1/m) - 1), which is 0.65 T. |
| A slot that is faster than its transfer | Only lift the rate limit | Not enough: this is the planted bug `writes_outpace_catch_up` below. A replay makes one read at a time, and writes are pipelined. |
| | Stop its writers until the end | Their writes time out during a large copy. |
| | Each step grants the writers a number of entries | Chosen. One for two replayed, so the lag halves; 256 for a step of a copy, which has a finite number of steps. |
| | A copy's grant is in proportion to its step | Replaced the 256. With steps of 2 KiB, forwarded writes took nine tenths of the receiver's bandwidth, and a copy was unfinished after 24 s (seed 802634). |
| A stalled follower | Writers wait 1 s at most, and never for a suspended node | Two healthy voters must be enough. |
| A follower that is slow but not stalled | Hold the writers for as long as it takes steps | Failed seed 8119678: a learner on a nearly full file system accepted 15 KB/s, and the buffer of its copy took over 4 s to drain. |
| | Grant the writers half of the bytes that leave the buffer | Rejected on paper. A write's latency would still be the bytes in flight divided by that follower's rate. |
| | A write that has waited for 1 s lifts the hold for 1 s | Chosen. Such a copy may be outrun and restart, which is better than a failed write. |
| Replay | Send while the link has room | The buffers held 2,000 small entries. The replay ended and released the writers while a small node was still over 1 s behind, so that node was suspended again and again (seed 208525). |
| | At most one unacknowledged entry per 256 bytes of the link window | That seed still failed. |
| | One per KiB, as for the writers' lead | Chosen. That seed has no suspension. |
| Copy | One batch per round trip | Under peak writes each waits behind a link window. Replaced by 32 chunks in flight, which receivers of 0.2.0 accept too. |

## Wrong guess: the rate limit was not the only limit

The first version had the queue, the write grants and the pipelined copy. On a saturated core a hot slot's node still needed 28 s, 39 s
and over 40 s to rejoin, and the large slot had not moved after 203 s, although its copy never restarted. `ExtentReader` started one
16 KiB job per round of the event loop, and a saturated core's rounds are long. Its task now lasts up to half as long as it waited.
That change came together with 32 active slots instead of 8, steps of 128 KiB for urgent copies, and a disk floor of 192 MiB/s instead
of 32 for rejoins. What each gains alone was not measured, and the machine's load also fell between the two versions.

## Measurements

Nodes of one core on tmpfs. The 32-core machine had a load average of 75 to 130 for the last column and up to 280 for the first
version above, so all times are indicative. One run each, except for the first row. The figures for 0.2.0 are those of the first table, from a less loaded machine.

| Case | 0.2.0 | Now |
|---|---|---|
| Hot slot at peak writes, 3 s down; until healthy | Over 121 s at 245,000 writes/s | 3.2, 4.1 and 3.5 s at 53,000 to 70,000 writes/s |
| 442 MiB slot at peak writes | Over 200 s | 36 s with no restart, 84,000 writes/s, slowest write 123 ms |
| 5 s down at 4,000, 15,000 and 40,000 updates/s | 6, 28 and 85 s at best | 6, 9 and 17 s |
| 30 s down, 256 MiB nodes with 2.2 GiB of data | Over 260 s, on a disk | 231 s; with the longer retained log, over 170 s and 75 s |

In the last row, the 200,000 missed entries exceeded the retained log, so every slot was copied, on cores that the lookups
already saturated. Shrinking a retained entry from 24 to 12 bytes raised the window from about 20 s to 41 s of those writes. In two
runs after that, a quarter and about half of the slots were replayed before the window ended, and the rest were copied. The faster run had a load
average of 60. The cure is a replay that scans the log's segments and needs no memory per entry, or a copy of only the changed keys.

That miss came from the loaded machine. On an idle one with 8 cores and a disk, at 100,000 lookups and 6,700 updates per second,
one run each:

| Absence | Until three voters | Target | Lookup p99 on two nodes | Meanwhile |
|---|---|---|---|---|
| 30 s, replayed | 6.1 s | 40 s | 2.6 ms | 4.0 ms |
| 60 s, copied | 73.5 s | 70 s | 1.9 ms | 3.1 ms |

The second run is of a later commit, with the scheduler of work classes. A copy takes as long whatever the absence, so these nodes
should miss the target for absences between the 41 s of their retained log and about 64 s.

## Memory during a rejoin

Nodes of 96 MiB reached 103 to 110 MiB. I had expected the copies' buffers. A heap profile at the peak showed 8 MiB of slot maps and
map updates instead: slots became ready out of order, and each gap adds two ranges of 200 bytes to every live version of the map. A replay
that turns into a copy now keeps its turn, and scattered slots wait longer for their promotion the more gaps they have. Three
rejoins then peaked at 94 MiB. They also took only 4 s, with the longer retained log and less load, so the share of each change is unknown.

## Simulation

The simulator now has nodes of unequal memory, limits below the size of one entry, and a hot slot, and it requires three voters while the load
continues. Failures among seeds 1 to 1,000 with one fix taken out:

| Planted bug | Failed seeds |
|---|---|
| `limit_pending_voter` | 11 |
| `follower_limit_ignores_entry_size` | 2, before a scenario with large entries on every node was added |
| `writes_outpace_catch_up` | 17 |

Of the six real-process tests in `test_convergence.py`, four fail on 0.2.0. The two that rejoin under peak writes passed on it too, on
the loaded machine, so only the simulator and the unit tests guard the write grants.

## One pass over the log

The last miss above, 73.5 s for an absence of 60 s, had two causes: the retained log costs memory per entry, and both a replay and a copy make one random read per row.

| Option | Verdict |
|---|---|
| A longer retained log | Rejected on paper. 120 s need a sixteenth of a small node's memory, and the limit only moves. |
| Faster copies | Rejected on paper. The copy of 4 M rows already made about 55,000 reads/s, half of the disk's limit. |
| A copy of the changed keys | Rejected. It merges into the follower's replica, so it needs every tombstone and a new way to be atomic in a crash. |
| **Read the log's segments in order, for all slots at once** | No memory per entry, no new message, and no change on the follower. |

A pass only advances each slot's next sequence, and the existing replay or copy does the rest. So it may omit whatever is difficult: entries of several
frames, cleaned segments, and the log from before a recovery. It also omits every sequence at which the slot ever discarded an entry, because the log then holds two
frames with that sequence. It starts at the earliest missed entry if that is retained, and otherwise where the retained log began when the node failed.

A pass runs only if the log is smaller than 4 KiB for each random read that it saves, and stops at twice that, so writers cannot prolong it.
I had planned it only for a wrapped retained log, but that rule makes it the usual way after any absence under load.

Three nodes of one core on 8 CPUs with one disk; 4 M keys, 8 times the memory; 100,000 lookups and 6,700 updates per second. One run each. The times
are from the start of the process, whose recovery took 2.6 s. The new build also divides the lost leader's slots between both survivors.

| Absence | Before | Now | Target |
|---|---|---|---|
| 60 s | 73.5 s | 5.8 s | 70 s |
| 120 s | Not measured | 7.3 s | 130 s |

No second of either catch-up had a lookup p99 above 8 ms; the undisturbed p99 was 1.5 ms. An absence that outlasts the cleaner's cycle still ends in a copy.

A hot slot of 1,000 keys needed no change. At its peak on that machine, about 300,000 appended writes per second, it had three voters 2.3 and 2.5 s after the start of
the process.

## The resulting rules in 0.4.0

A follower catches up in one of three ways, while writes continue.

| Method | Reads | Used for |
|---|---|---|
| *Sequential replay* | A partition's log once, for all of its slots (`SequentialReplayer`) | A node that returns, if the cleaner has left the log since its failure, and reading that costs less than the other two methods |
| *Replay* | Each entry by itself. A leader *retains* the locations of about 1,000 entries for each MiB of its memory. | A voter that lags, and the rest after the other two methods |
| *Copy* | Each value that is not cached. It replaces the replica. | A follower whose entries are gone, or a learner that lacks more entries than the slot has keys |

Each core's `TransferQueue` schedules these, and the cached values sent to a new leader:

| Rule | Detail |
|---|---|
| Few at a time | For each peer, 32 learners' slots catch up at once, and 64 voters' slots. The others wait in order. |
| One rate limit | The cores of a node divide 128 MiB/s, but each gets at least 32 MiB/s. A core adds twice its own write rate to that. A transfer that blocks a write is exempt. |
| Catch-up outpaces the writes | A slot's writers get at most about 1,000 entries ahead of its transfer. Beyond that, they append one entry for every two replayed, or one for each key or 512 bytes copied. A replay also has at most about 1,000 unacknowledged entries. |
| Redundancy comes before latency | A copy goes in steps of 16 KiB. For a slot with two voters the steps have 128 KiB, and its reads get about a fifth of a disk that lookups saturate. |
| A slow follower fails no write | Writers do not wait for a follower that has accepted nothing for 1 s. Once a write has waited for 1 s, none waits during the next second. |
