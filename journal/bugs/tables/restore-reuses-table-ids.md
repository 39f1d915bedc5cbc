# A restore brought table IDs back

**Found by** independent model testers of the data tools, of backups and of clocks, on 0.2.0. The equal IDs of two clusters
first showed as a rare failure of `test_dump.py`.

**Symptoms**, all with exit code 0:

| Sequence | Result |
|---|---|
| An aborted import, `table drop`, `restore`, the same import | It resumed, and skipped half of its rows |
| The same with an export | Half of the rows were the dropped table's |
| A paused drop, a second drop, `restore` | The paused drop deleted the live table's rows |
| An aborted restore, then a newer dump with `--merge` | Rows that no command could list or drop joined the table |
| Two clusters create a table in the same second | A handle of the target's dropped table wrote into the restored one |

**Cause.** Handles, checkpoints and drops identify a table by its ID, and assume that no ID returns. `restore` copied the
catalog, which revived IDs and lowered the sequence numbers. It did so last, so its rows had no entry until then.

**Rejected.**

- Waiting for the next full second, the first fix for two clusters. It needs clocks that agree.
- A random generation in each entry. Clients of 0.2.0 refuse a sixth field, and a paused drop deletes by key prefix anyway.
- A new ID for every restored table. Programs that compute row keys would break after a plain disaster recovery.

**Fix.** A restore creates each table through the catalog's compare-and-set, hidden as during an import, before it writes
a row. The table keeps its ID only if the target's sequence number is below it and, with `--merge`, no key has its prefix.
Otherwise it gets the next ID, and the rows are rewritten. So an ID is unique in its cluster by a counter, whatever the clocks show,
and a client is bound to one cluster. The checkpoint has a hash of the IDs, and the rows start again if a table was dropped.

**Cost.** A dump with both tables and other keys is read once more. Each table costs four small writes. `--merge`
scans the index once per table, or for more than eight tables all keys of up to 16 bytes once. After a drop and a restore, old handles fail instead of working again.

**Tests.** The first three of `tests/integration/test_restored_tables.py`.
