# A put that outlasted a drop left its row behind

**Found by** a review of the documents, which admitted it.

**Symptom.** The row took space for good, and every dump had it, although no table could read it.

**Cause.** The put arrived after the drop had scanned its slot.

**Rejected.** Deleting the row whenever a put finds its table dropped. For up to 5 s other handles still work, and would read the row as absent.

My first fix let a put delete its rows once the entry was removed, and scanned again after the removal. Its tests were written when I saw that it
brought an older bug back: a drop that is killed in the second scan has no entry, so its repetition drops a new table of that name.

**Fix.** After its wait, and before its scan, a drop sets a flag in the entry. A put that finds the flag, or no entry, deletes its own rows. One that does not has
arrived before the scan.

An import or restore that finds the flag, or no entry, scans for the table's rows as the drop does. Before, the last batches of a paused one stayed behind
(`test_paused_import_leaves_no_rows_behind_a_drop`).

**Remainder.** A client that dies before its delete, and a client of 0.2.0, still leave rows. No table can read them. Such a put can arrive at any later time, so no further scan
is enough. Only the nodes could refuse it, and they would have to store every dropped table ID for good and check each put against them.
A later review tried the request IDs as a fence: the drop would send each slot a retry, after which it rejects first attempts that are a second older. That takes 16,384 writes,
rejects the queued first attempts of other tables, and does not stop a delayed retry, whose ID the drop does not know.
`test_late_put_of_a_killed_client_leaves_no_row_behind_a_drop` is expected to fail.

**Cost.** One more write of the shard per drop.

**Tests.** `TableLeaseTest.Put*`, and `test_drop_marks_the_entry_before_it_deletes_rows` in `tests/integration/test_table_drop.py`.

**Replaced.** The [nodes now refuse such a put](../../decisions/tables/node-catalog.md), and the client's rules above are deleted. I was wrong that they
would have to store every dropped ID: IDs increase, so the live ones and the highest suffice. `test_late_put_leaves_no_row_behind_a_drop` and
`test_put_that_arrives_after_a_drop_leaves_no_row` pass.
