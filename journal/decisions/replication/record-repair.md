# Remembering damage and repairing single records

## Problem

Release 0.2.0 had one remedy for damage, a copy of the slot, and one flag in memory that asked for it.

| Fault | How it showed |
|---|---|
| A copy stops at a corrupt record, so two voters with different ones build no third. | `test_record_repair.py` does not settle in 120 s on 0.2.0. |
| An installed copy cleared the flag, although the copy itself could be the damaged generation. | A scripted cluster |
| A restart cleared it, although the cleaner had replaced the record by zeros. | By reading |
| The scrub skipped unsealed segments, which on a quiet partition stay open indefinitely. | By reading, after [a late detection](corrupt-last-replica.md#the-late-scrub) |
| One failed lookup condemned a replica. Background reads were retried, but without a delay. | By reading |

## Where the knowledge lives

`DamageTable` in the partition holds it by replica generation, and the replica asks. An installation or an abort then
needs no rule of its own: damage ends with its generation.

| Option for persistence | Verdict |
|---|---|
| The corrupt keys, in the log or the manifest | A new frame type that every replay window would have to repeat |
| The damaged generation in the mark | The mark already names the generation. |
| One flag in the mark, and a scan of the slot after a restart | Chosen. The mark had an unused byte, and the cleaner already flushes marks before it frees a victim. |

The same scan bounds the memory: a slot lists 16 keys, and is scanned again once they are repaired. A corrupt footer
needs no flag, since recovery reads every footer.

I had overlooked that a repaired record is still in the replay window, where recovery refuses the whole file. Two repaired
voters would both lose their partitions at their next restart. The window now moves past a corrupt record at once.

## How a record is repaired

| Option | Verdict |
|---|---|
| Write the peer's value locally, as a copy frame of the live generation | Recovery applies frames in log order, and entries commit later than they are logged. The repair could overwrite a newer value. |
| Merge two damaged sources into one copy | The sources are at different positions, and it repairs neither of them. |
| The leader appends the current value as an ordinary put | Chosen. It needs no new storage rule, and repairs every replica. |

The put is safe under two conditions, each with a planted bug: the voter has committed at least the sequence at which the
leader found the record corrupt (`repair_from_lagging_voter`), and the key has no uncommitted write
(`repair_ignores_uncommitted`). A committed write removes the key from the table.

The first design scanned the peer's slot for every key. A slot of the main job has about 670 MB, so that is no cheaper than
a copy. A key of up to 16 bytes is in the index, and now costs one read. Only a longer key needs the scan, because digests
are keyed by each node's secret. Sending the secret would not help: the peer has to read its records to learn their keys.

The report to the controller waits 0.7 s for the repair. That leaves a held read, whose limit is 3 s, time for a change of leader.

A disk that fails every read completes each repair in time, so a third repair in quick succession is reported at once. Seeds 207345
and 8123843 still timed out a scan: a step reported only its first unreadable record, which a client had often overwritten during the
retries, so repairs were over 1 s apart. A step now reports all of them. That left seed 706902, in which slots have only a few keys, so
a read error of an overwritten key now counts as a recurrence too.

## Scrubbing open segments

Verifying the batches of an open segment would be a second walker, and a corrupt batch does not say which keys it held.
Ending the segment lets the existing walker use its footer. Ending each open segment that the cursor reaches could chase
the log around the file, so a pass ends one, at its start. That wastes at most one partly filled segment per
partition and period until it is cleaned, and nothing on an idle partition.

## Retries

They moved from the partition into the I/O scheduler, which covers lookups without a wrapper around their callbacks. The
delays are 1, 25 and 225 ms. They are a judgment, not a measurement of real devices.

## What remains

- The scrub does not verify dead records and batch headers in the replay window. Recovery finds those, and refuses the file.
- The flag becomes durable about 80 ms after the detection. After a crash in between, the next read or scrub finds the record again.
- A repair is a put, so damaged voters on full disks waited without end; see [repair-waits-on-a-full-disk.md](../../bugs/replication/repair-waits-on-a-full-disk.md).

## The resulting rules in 0.4.0

A corrupt record is repaired through the log (`RecordRepairer`): the leader appends the key's current value again,
which replaces the record on every replica, also if their disks are full. It reads the value itself for a damaged follower, and asks a voter if its own
record is corrupt. If a replica knows only the digest of the key, it identifies the key by
scanning the slot of its peer.

The replica is reported as damaged if a repair takes over 0.7 s, if a footer is corrupt, or if damage appears three times in
a row, each within 1 s of the previous repair. The controller then removes it if two other voters remain, and a copy replaces
it. Otherwise the repair of its records continues.
