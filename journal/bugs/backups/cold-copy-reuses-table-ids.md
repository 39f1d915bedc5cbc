# A cluster that started from a cold copy reused table IDs

**Found by** an independent model tester of the fixes for recoveries. After all nodes and etcd were put back to a cold copy, a new table got the ID of a table from the discarded history. A client that had kept running wrote to it through its old handle. Writer tokens were reused in the same way.

**Cause.** A forced recovery skips table IDs, but a start from a copy looks like any restart.

**Fix.** Such a start replaces every process. So each process, the first time that it proposes a command which may create a table or a job, skips a random count of up to 2^20 table IDs and 2^24 versions in the same batch. A restart alone changes no catalog, and an empty catalog skips no ID, so a restore still keeps those of its dump.

**A tester of the fix** restored a dump of the discarded history. That raised the last ID to the dump's, above the gap, so the next ID was again a discarded one. A restore of the cluster now adds a gap of its own (`test_restore_skips_the_ids_that_follow_those_of_its_dump`).

**Another tester's reading** showed that the catalog's limit for requested IDs cancelled that gap. One ordinary key that resembles a row of a high ID suffices. The gap then ends below the limit (`test_restores_of_a_key_with_the_highest_table_id_skip_to_different_ids`).

An independent model tester of that fix restored such a cluster twice. The tables of the first restore lay within one gap of the limit, and the second kept their IDs, so in a quarter of the attempts it skipped none. The first now leaves
room for 4,096 gaps (`test_second_restore_of_a_key_with_the_highest_table_id_still_skips_ids`). Giving those tables new IDs would have changed their versions.

**Rejected.** A larger gap makes a collision rarer, but the ranges in which a raw key counts as a row must span the gaps, and random 16-byte keys fall into them.

**Cost.** Two histories that create `n` tables together collide with a probability of about `n` in a million. The range of recently forgotten IDs grows from 2^16 to 2^22, which a random key meets with a probability of 2^-42. The IDs last for about three million controller processes. An old handle whose ID is above the new ones times out instead of getting `TableDroppedError`.

## The collision that remained

**No rule for IDs can exclude it.** The copy knows nothing of the discarded history, so both histories draw their gap from the same distribution. With at most 2^20 values, two draws are equal with a probability of at least 2^-20. A gap that follows the wall clock within that bound only moves the collisions to other times, and an unbounded one is the larger gap that is rejected above.

**Fix.** The client says which table it means. Each request of a handle carries a checksum of the name, dtype, dimension and ID size of each of its tables. A node that serves another table with that ID refuses the frame. The client fails that table's items with `kTableDropped`, and sends the others again. Scans and change streams of a table carry the check too. A drop names its table already, and a publication the one that it replaces. A name's first publication replaces none, and did publish another name's version; the client now queries that name first, which costs one query for each such name.

The test then showed the same mistake in the client. Python kept one handle for each ID, so a newly opened table got the schema of the discarded one; it now compares the schemas. A call merges equal rows by ID, so it refuses two different tables with one ID.

A table of equal ID, name and shape passes, whatever its training options. To the handle, it is the same version with the rows of the kept history, which is what every handle from before the copy gets.

| Considered | Why not |
|---|---|
| A random tag for each table | It changes the catalog, dumps, `TableInfo` and pickles, only to refuse that last case. |
| A catalog query after the loss of all connections | Row calls would then need a quorum of the nodes. |
| A check only once per connection | It saves bytes, but needs state in the client that must be right across reconnections. |

**Cost.** A request has 4 more bytes, and 16 for each table that it has rows of. The node makes one hash lookup for each; the time was not measured. A node that does not know one of the tables yet refuses the whole frame for a retry, instead of only those rows. So a handle whose ID the kept history has not reached makes the other rows of its call time out too.

**What remains.** Requests that have only a number or a key are not checked: a raw key, a scan without `table_checksum`, or a dump in progress. Imports and restores have their writer token.

**Tests.** `test_handle_and_token_of_a_discarded_history_reach_nothing`. `test_handle_of_a_discarded_history_reaches_no_table_with_its_id` forces equal gaps, as does `test_first_publication_of_a_discarded_version_publishes_no_other_table`. `TableCheckConfirmsNoGuessOfAHiddenName`.
