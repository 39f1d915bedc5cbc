# Tables

The row keys are current. The catalog in keys and the leases were later replaced by [a catalog on the nodes](node-catalog.md).

## Problem

Trainers and rankers address rows by integer ID and must agree on a dtype and a dimension. Hundreds of
trainers create the same table at start-up. A dropped table has up to billions of rows, which take hours to
delete, and thousands of handles in other processes. None of this may add a request to a lookup.

## Row keys

A key of at most 16 bytes is stored inline in the index, so table and row must fit in 16 bytes.

| Option | Outcome |
|---|---|
| Table ID and row ID as raw bytes | An ID with the bytes `{` and `}` forms a hash tag, so whole ranges of IDs share one slot. |
| Raw bytes after the prefix `{}` | By the cluster specification an empty tag disables tags. Rejected without a trial: it relies on a corner of every stock client's hashing, and the prefix would need escaping in `SCAN MATCH`. |
| 7 bits per byte, high bit set | Chosen. 10 bytes for the row and 6 for the table; no brace, no glob character. |

The first version stored the row ID unmixed, on the guess that CRC16 spreads anything. Strides of 1, 2, 400,
1,000, 2^16 and 2^44 passed a test of 64 rows per slot, but multiples of 2^32, as in `shard << 32`, left
slots empty and put 128 rows in others: CRC is linear, and those 20 input bits do not span its 14 output
bits. The ID now passes through an invertible multiply and shift first.

## Catalog

| Option | Problem |
|---|---|
| One record for all tables | Every handle reads all entries to check its own. |
| One key per table | Listing needs a scan of the whole store, or a second record that cannot change atomically with the first. |
| 1,024 records, by the hash of the name | Chosen. Each change is one compare-and-set, and a listing is one batch: 0.5 to 0.8 ms on loopback. |

A table ID is the shard index and a counter in that shard, so it is unique without chance; 41 random bits
would make a collision, and so wrong rows, merely unlikely. The counter jumps to the clock, because a
restore can roll it back while the rows of a later table remain.

Two clusters give one name the same ID within one second. A test that imports, dumps, starts a restore and imports into the target
hit that in about one of six runs: the restore took the new table for its own, and mixed the rows. See
[restore-reuses-table-ids.md](../../bugs/tables/restore-reuses-table-ids.md).

## Stale handles

| Option | Problem |
|---|---|
| No check | After a drop and a create, old rankers read old rows and old trainers' writes vanish. |
| Read the catalog in every call | At the target load, 300,000 more lookups per second on one key, and every call depends on one node. |
| A tombstone key per dropped table | The same reads, and a restore could not bring the table back. |
| A lease | Chosen. One background read per handle and second; a drop waits for the lease. |

The lease is 5 s and is renewed after 1 s. A shorter one would make drops quicker, but a failover of the
catalog's slot would then fail every lookup of the table instead of those on one node. The lease is checked
after a batch as well as before it, so a paused process cannot return rows that a drop has half deleted.

## A repeated drop

A drop marked whichever live table had the name. The documents say to repeat an interrupted drop, and that every trainer
may create the table, so the repetition destroyed the new table.

| Option | Result |
|---|---|
| `drop --id`, and refuse the name while it is ambiguous | Safe, but the documented remedy, repeating the call, would fail. |
| Creating a table first finishes the old drop | Worse: the repetition then finds only the new table. |
| While a dropped entry of the name exists, finish only that one | Chosen. No format or interface changes. |

A call that is interrupted after its last write, or before its first, leaves no entry. Its repetition cannot be told from a
new drop by any design that takes only a name.

## Hiding a table during its import

A reader that polled a new table during an import of 400,000 rows got 1,915 batches with missing rows.

| Option | Result |
|---|---|
| A third state, or format version 2 | A 0.2.0 client refuses the whole shard. With 26 tables in use, one import in 40 would stop old rankers. |
| The entry in a second key until the end | Publishing changes two keys, and a concurrent create could take the name meanwhile. |
| `+ID dropped` | A 0.2.0 client ignores the table, but [loses the `+`](../../bugs/tables/old-client-discards-import.md) when it rewrites the shard. |
| `dropped`, with a flag in the ID | Chosen. |

My first design published the table when any import ended. Imports of several files into one table may run at once, so the
first to end would have exposed the others' missing rows. A key now lists the unfinished imports. An import that begins after
all others have ended finds a live table; nothing can know that it was still to come.
