# A late repetition of an import counted as new

**Found by** independent model testers of the [input records](import-repetitions-that-remain.md), and by reasoning. In three cases the repetition had no record, so it reverted later writes and exited with 0. I had argued that no rule can tell it from a new input. That is true, but the rule for such doubt is to refuse, and the argument had not asked how few inputs a refusal needs to affect.

| Case | Cause | Fix |
|---|---|---|
| Batches are interrupted. Another input that begins with their sent rows finishes. The first is repeated. | The successor took the record of the prefix for its own, and replaced it. | The record of the shortest such prefix stays. A run reads one row more than any prefix that it compares, because the catalog merges equal records. |
| 8,192 other inputs of the name follow, or 65,536 in all. | The record was evicted. | An evicted record leaves a hash in a filter, and a match is refused. Restores use it too. |
| The import had finished under 0.4.0. | That release kept only the job, with the checksum of the IDs. | That job counts as a record of any contents, until another import of its IDs has a record. Only unchanged rows need no flag. |

| Considered for evicted records | Why not |
|---|---|
| Refusing every unknown input once a name has lost a record | 400 hourly parts of one table would need `--restart` from the second day on. |
| Keys of the cluster | They would appear in scans, and one credential would have to store another's records. |
| A Bloom filter from the first eviction on | The snapshot would grow by 2 MiB in one step, more than its file has reserved. The filter is an exact list until it has that size. |
| A series of small Bloom filters | With the same 2 MiB, 1.5 million inputs give 68% false matches instead of 0.5%. |
| The files' modification times | A copy has new ones. |

My first version also kept the record of a run that had sent nothing. A constant first batch and one failure of the source then refused every later input (`test_batches_that_have_sent_no_row_refuse_no_later_input`). An independent model tester of the fix showed that a second import of equal rows left no receipt, and so counted as one of 0.4.0 once its staged version was dropped (`test_second_import_of_a_dropped_version_refuses_no_new_input`).

**Cost.**

- After an interrupted import of batches, another input with the same sent rows needs `restart=True` or another `job=`, for as long as the record or its hash exists, also after a publication or a drop. The hash of a prefix matches every input of its job name, so those records are evicted last.
- The filter takes up to 2 MiB of memory per node. It has no false match up to 262,143 hashes. The rate is 0.04% at a million, 2% at two million, and 28% at four million; `--restart` overrides it.
- For a name that has lost a record, a run sends one more query, and batches are read up to 16 MiB before their job begins.
- After an upgrade from 0.4.0, a recurring import of the same IDs into a live table needs `--restart` once, and batches of over 16 MiB even if they are unchanged. An independent model tester of the upgrade found that this also refuses batches of new IDs with an earlier `job` or first ID, which is all that 0.4.0 recorded of batches. Absent rows may be deleted ones, so the refusal stays; its message and the manual wrongly named only the IDs.

**What remains.** An import that finished under 0.4.0 counts as new again once a later import of its IDs has run, or 1,024 jobs have ended. One of an earlier release always does. Its contents are stored nowhere, so protecting it for longer would refuse every later import of those IDs, or of any IDs. `test_finished_import_is_recognized_after_a_later_one` is expected to fail.

**Tests.** `test_repeated_batches_keep_a_successor_that_began_with_their_sent_rows`, `tests/python/test_python_forgotten_inputs.py` and `tests/compatibility/test_released_imports.py` fail without the fix. `HashFilterTest` checks the rate at a million.

`test_lifecycles_match_the_model` runs real imports, restores and drops on one reused name, with kills, late repetitions and late catalog commands. It found no new bug. With the check of an import's records removed, all three of its seeds fail, and with that of a restore's, two.
