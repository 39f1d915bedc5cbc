# Ordering the log for recovery

## Problem

Recovery must decide which of several versions of a key is the newest, within the memory limit. An
index entry has no room for a sequence, and none for tombstones. Entries of different slots commit in
another order than they were written, and the cleaner writes old data next to new.

## Options for the order

These were compared on paper; only the last was built.

| Option | Cost |
|---|---|
| Highest sequence wins (the first plan) | A sequence per key and every tombstone in memory during recovery |
| A partition position on each footer entry | 8 more bytes per entry, and a merge of all overlapping segments |
| A stamp on each footer page | A two-way merge |

Within one slot, the log's order already is the commit order, so log segments need no merge among
themselves. Only survivors are out of order. A record that the cleaner judges live can be overwritten
only by an entry in a segment that is unsealed at that time or newer. So a survivor page is stamped with
the oldest unsealed segment and replayed just before it. The same number serves as a segment's birth
for the tombstone rule.

A key can be replayed long before its tombstone, once that has been relocated. The number of keys during
replay therefore has no useful bound. When the index overflows, recovery evicts half of the key space
and loads it in another round.

## Slot state

A slot's generation and commit position must outlive its records.

| Option | Why not |
|---|---|
| In the manifest | 393 KB for 16,384 slots with each cleaned segment, and more than the whole disk of a simulated node |
| As footer entries that the cleaner relocates | Under uniform writes, nearly one more entry per record |
| Marks in the log (chosen) | |

Marks are written for commits anyway. A segment leaves the replay window once later ones have a mark
for each slot, so only idle slots cost anything. The window's bodies also rebuild the retained log and
the recent request IDs. Marks lag commits by up to 80 ms, which is 20 MB at 500,000 entries per second,
so the window is read twice rather than held in memory.

## Stalled entries

An uncommitted entry keeps its segment unsealed, so it is written again at the head of the log. The
first idea was to treat the copy as a replacement of the suffix. A crash in the middle would then cut
off durable entries. The second was to let the copy count at once. But the original can commit while
the copy is being written, and replaying an early copy after a later original restores an old value.
Copies therefore count only once a final frame covers all of them.

## Changes to the first plan

- A record holds only a checksum and the mutation. The slot, generation, position and request ID are
  in the entry's frame, and the cleaner does not copy them.
- The request table is not stored. Recovery reports the window's requests and one timestamp for the rest.
- An entry may span segments. 2 MiB of tiny mutations take up to 12 MiB on disk, which would otherwise
  be the smallest segment.
- Two manifest copies are both written each time. With alternating copies, a decayed newest copy looks
  like a torn write and silently brings back freed segments.
- A corrupt footer does not fall back to the body. A survivor body has no slots, generations or
  tombstones, and a log body outside the window does not say which entries were discarded. Footers are
  6% of the bytes at 512-byte values, and the result is a safe copy from a peer.

## Restart time

One core, 8,192 slots, a shared machine with a load average near 50 on 32 cores, so the figures are noisy.
Millions of keys per second, alternating runs:

| Version | 5 M keys, 16-byte values | 1 M keys, 512-byte values, after cleaning |
|---|---|---|
| Prefetch of the leaf only (single runs, earlier) | 2.3 | 1.6 |
| The index's staged prefetch | 2.5, 3.1, 3.4 | 2.5, 1.6, 2.9 |
| Also a compact array of slot generations | 3.8, 4.0, 5.5 | 3.5, 3.5, 1.3 |

The loader had spent 23% of the time in its own loop, which read each slot's generation from an 88-byte
state. The second column also replays dead entries.

## The resulting rules in 0.4.0

### Recovery

1. Sync the file, read the manifest, and allocate any holes in the segments that it lists.
2. Read the replay window for each slot's generation and commit position, and for the end of the log.
3. Replay the footers by stamp, survivors first on a tie. The last change of a key wins. Other
   generations are skipped.
4. Replay the committed entries of the unsealed segments, and keep the uncommitted ones in memory.
5. Zero the log's last segment between its batches and its footer, give the empty log segments a new nonce, and write the manifest.
6. Close the newest survivor segment, unless no segment is free. Its unused middle counts as garbage.

If the index overflows, recovery repeats steps 3 and 4 for two or more parts of the key space, to find the last put of each key
that still exists. It then loads only those, which needs no more memory than the node had for them, plus one bit per footer entry.
The cleaner drops a tombstone once every other segment has a `min_ordinal` above its origin.

### Damage

| What is corrupt | At recovery | While serving |
|---|---|---|
| The last batch, after `durable_end` | Cut as a torn write, also if its sectors are unreadable | |
| Another batch of the replay window | The file is renamed to `partition-N.data.damaged` and the partition starts empty | The window moves past it |
| Both manifests, or a file of another partition or directory | The same | Rewritten by the next change or scrub pass |
| A footer page | The same | Every slot of the partition is replaced by a copy, then the segment is freed |
| One manifest | Rewritten | The same |
| A live record | Not read, outside the replay window | It stays unreadable until it is repaired from a peer |

A failed read is retried three times within about 250 ms, and only then counts as corruption. In the search for the end of the log, a sector
must fail three such reads, each after a successful read of the manifest. Such a sector of an unsealed segment counts as corrupt, and is written
again before it is used. More than one `max_batch_bytes` of consecutive ones after the end of the log are damage, and so is
four times that amount anywhere in the unsealed segments.

A slot's marks record that it has corrupt records, and a scan of the slot lists them again after a restart. The slot
is damaged until each is overwritten or deleted, or an intact copy replaces the slot.

The scrubber verifies every footer, the live records that it lists and every batch of the replay window once per `scrub_period`. Each pass first ends the
current log segment if it has records and a segment of space is free, and waits up to 5 s for its seal. A pass therefore
covers the records that were written before it began. It takes longer if the disk is busy: while lookups are slow, the
scrubber is guaranteed only 4 MiB/s, or about three days per TB.

A file without an intact manifest counts as new only if segments 0, 1, 2, 4, 8 and so on begin with zeros.

A `.damaged` file is outside the disk limit. Delete it once the cluster is healthy, or earlier if the rebuild needs its space
and every slot has two other voters.
