# A drop of 0.2.0 emptied a table that was being imported

**Found by** an independent model tester of the fixes to the data tools.

**Symptom.** `table drop` of 0.2.0 ran while an import created that table. Both exited 0, and the table was live without rows.

**Cause.** The old drop took the hidden entry for a dropped one. It writes nothing until it has deleted the rows, so the import cannot notice it.

**Rejected.** The first analysis varied only the entry's state and ID, and concluded that there was no fix:

| Entry | Problem |
|---|---|
| A third state | 0.2.0 refuses the whole shard |
| An ID with another key prefix | The old drop removes the entry of a killed import, and its rows can never be deleted |
| A name with one character changed | The old `table list` shows `emb2` as dropping while `emb1` is imported, which invites a drop of the real `emb2` |

**Fix.** Change the name. The entry is `items:importing`, in the shard of `items`. An old drop of `items` finds no such entry, and one of
`items:importing` looks in another shard. For the one name in 1,024 whose alias has the same shard, the last character is replaced: a CRC16 changes in its
low 10 bits with any change of the last byte. A name may have all 128 characters, so the length of the suffix and the displaced character are in spare bits of the ID,
which 0.2.0 preserves. The old drop now fails with "does not exist", like the old `open_table()`. The finder's script with the real 0.2.0 keeps 3,000 of 3,000 rows.

**Cost.** A change of the unreleased form of hidden entries. Only 0.3.0 can drop a hidden table.

**Tests.** `test_old_drop_does_not_find_a_hidden_table` in `tests/integration/test_table_drop.py`, and `TableFormatTest.ImportingEntryHasAValidAliasOfAnotherShard`.
