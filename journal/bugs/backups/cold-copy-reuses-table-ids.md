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

**What remains.** That collision. A row request has only the 41 bits of its table's ID, and the copy knows nothing of the discarded history. A gap that follows the wall clock only moves the collisions to other times. A client could compare its handles' names after it has lost all nodes, but that would put a catalog query before the row calls, and miss an equal name. I did not build it.

**Tests.** `test_handle_and_token_of_a_discarded_history_reach_nothing`. `test_handle_of_a_discarded_history_reaches_no_table_with_its_id` forces equal gaps, and is expected to fail.
