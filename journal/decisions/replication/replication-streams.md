# Replication by streams

## The problem

An update cost 9 to 11.5 us of busy CPU time over its three replicas, more than the 15 lookups beside it. Each entry took an
append, a reply and a commit notice per follower, and a retry tick of its slot on every replica. Three files assigned the commit
sequence. An experiment without failure handling had reached 5.5 us with cumulative watermarks, a 2 ms send interval and changes
to storage. The target was 4.5 us. **It is missed: an update costs 7.2 us, where the code before streams costs 8.4 on the same machine.**

## The failure rule

| Option | Result |
|---|---|
| Cumulative watermarks, with lists of excepted entries and their count in every message | Not built. Both ends must agree on the exceptions across lost messages, and a slot needs a second commit path to be demoted to. |
| Cumulative watermarks; any exception ends the stream | Not built. One migrating or full slot would send every slot in flight to probing, again and again. |
| **Ranges: a watermark also states its first index** | Chosen. It costs 8 bytes per message. |

A range is a lossless compression of per-slot messages. The follower adds an index only when it could send the append reply for
that entry, and the leader only when it could send the commit notice. The receiver expands the range through its FIFO, and applies
the same checks as to those messages. The protocol already tolerates their loss, delay and duplication, so streams need no new
safety argument, no reset and no handshake. In the steady state each range begins where the last one ended, as a watermark would.
The leader's incarnation names the stream, because a link delivers to the newest process of a node.

Only the commit range can wait behind another slot. It passes an uncommitted entry once both ends have that entry on disk, or
after a whole tick, and the slot then gets a notice of its own. Just before each retry sweep, the streams add the slots that have an
entry in flight. Timeouts and the detection of trailing voters therefore keep their timing, and other written slots are not ticked.

## Measurements

`ranking_memory.toml` on 3 nodes of one core, on an 8-vCPU VM of a shared host, after overwriting the rows so that the cleaner runs.
The clusters of one table were all running, and took turns for 1.5 s. Cells are medians (ranges) of 3 to 6 runs. No answer was wrong
and no steal time was reported, yet the same binary varied by 30%: compare only within a table. *Mix* is us per update at 0.5 M
lookups/s per core, less the cost of the lookups alone. *Peak* is the closed-loop mix in k lookups/s.

| Streams alone | Mix | Peak | Write-only peak, us |
|---|---|---|---|
| Before | 9.2 (8.0-10.0) | 2,294 (2,192-2,662) | 9.1 (8.1-9.4) |
| Streams, spacing and the slot array | 8.6 (6.3-10.7) | 2,630 (2,265-2,762) | 7.8 (7.1-8.2) |
| Also caching on followers, and the scheduler's classes | 8.8 (6.7-11.3) | 2,391 (2,145-2,447) | 8.9 (8.8-10.6) |

| With the new storage path too | Mix | Update p50 in the mix, ms | Peak | Write-only peak, us |
|---|---|---|---|---|
| Before | 8.4 (6.3-10.3) | 1.4 (1.3-3.5) | 2,607 (2,101-2,803) | 7.7 (7.3-8.7) |
| Everything, but per-slot messages | 9.5 (8.4-10.1) | 1.8 (1.5-1.8) | 2,558 (2,121-2,798) | 9.1 (7.7-9.9) |
| Everything | 7.2 (6.6-7.6) | 2.4 (2.1-2.5) | 2,938 (2,235-3,040) | 7.2 (6.1-8.2) |

The middle row is worse than the first. Caching on followers is the likely cause of most of that. But the per-slot path now also reads
a cache line that is not prefetched, so the 2.3 us between the last two rows may overstate what streams gain.

| Change by itself | Without | With |
|---|---|---|
| The 1 ms send interval, mix | 9.6 (8.6-10.9) | 8.1 (7.5-9.8); the update p50 rises by 0.8 ms |
| Prefetching a range's slots in batches, mix | 9.0 (7.0-12.7) | 8.4 (7.9-9.2) |
| Replicas in one array on huge pages, mix | 8.4 (7.9-9.2) | 8.5 (7.2-9.7) |
| The same, write-only | 8.0 (6.6-8.8) | 7.8 (6.7-8.4) |
| Flushing at the end of a batch of writes: p50 of 2,000 single puts/s, us, 12 runs | 817 (508-1,196) | 674 (549-1,769); 967 (483-1,155) before streams |

All but the first are within the noise. In single profiles, prefetching and the array together lowered replication from 2.2 to 1.1 us,
while unchanged storage code fell from 5.8 to 3.6. The array also removes a 128 KiB table per core.

The last profile has, in us per update: storage, index and cache 4.2; kernel 2.0, of which disk writes 1.1 and TCP 0.9; replication 1.1;
`memmove` and unnamed library code 0.7; frontend 0.3. Replication is at the experiment's 1.0. Most of the rest is cache misses in storage.

## Wrong guesses

- **"A core that is half utilized can afford to wait."** Writers with limited concurrency then leave it idle: 64 single puts in flight fell from
  81 k/s (78-91) to 66 (59-68), and 8 batches from 324 to 277. A core saturated by writes batches by itself, so `Scheduler::IsBusy()` now
  also requires lookups. After that: 65 k/s (51-74) with streams, and 58 (40-75) without.
- **A 2 ms interval with 120 KiB buffers** measured no better than 1 ms, twice (9.2 against 8.2 us, 9.9 against 8.1), and added 1.3 ms to the update p50.
- **Shorter tasks**, of 16 commits and 16 KiB of input, cost more (13.2 against 9.6 us) and did not lower the lookup p99 (3.1 against 1.8 ms).
- **Huge pages for all of `malloc`** gained nothing: 8.1 us write-only either way.
- **"An entry need not carry the leader's commit."** After a lost notice, a follower's key stayed invalidated until the next tick. Two scenarios
  failed on that. The entry header now has the distance to the commit in two spare bytes.
- Deferring the send to the next poll made two scenarios miss their planted bugs, since they cut a link right after a write.

## Later work

Credits are in [flow-control.md](flow-control.md#credits), entry types and hot keys in [put-absorption.md](put-absorption.md), and the slot
state in [compact-replicas.md](compact-replicas.md).

## Tests

`stream_test.cc` catches three new planted bugs. The simulator caught two of them only at seeds 956 and 1,521, too rarely for its list.

## The resulting rules in 0.4.0

New entries travel in one *stream* per pair of owner cores (`StreamSender` and `StreamReceiver`). The leader numbers the entries of all its slots
and sends them in blocks. The follower answers with ranges of indexes that are durable, and the leader with ranges that
are committed. Both keep a FIFO of the entries in flight, which maps each index to its slot and position.

| Rule | Detail |
|---|---|
| A range covers only its own entries | An entry that was lost, fenced, refused or left uncommitted lies between two ranges. Its slot recovers by probing, and the other slots continue. |
| Timeouts are per stream | Every 100 ms, only the slots that have an entry in flight are checked. |

Per-slot messages are used for probes, the first entry of an epoch and catch-up. They replace the stream for a
follower that has 65,536 unacknowledged entries.
