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
