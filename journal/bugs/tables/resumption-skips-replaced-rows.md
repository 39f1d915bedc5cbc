# A resumed import or restore skipped rows that another job had replaced

**Found by** independent model testers of upgrades and of backups.

**Symptom.** The run succeeded, but thousands of its rows had another input's values.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Only imports that *began* later counted as possible writers. | Each one counts that is running, or ended after this run began. |
| `import_batches` never checked a hidden table, and refused a visible one without looking. | It compares the sent rows with the table, as the command does. |
| The rows in flight were not compared, and the nodes deduplicated their repetition. | They are compared after it. The checkpoint's `needs_comparison` keeps that duty across runs. |
| A restore continued a checkpoint although a run with another count of parts had finished since. | Any later job of another input or count makes a checkpoint obsolete. Another count needs `--restart`. |

Comparing the rows in flight *before* their repetition cannot work: one that was never written looks like one that was replaced.

**Cost.** If another import ran at the same time, a client's write to a sent row also makes the resumption ask for a choice.

**Tests.** `test_batches_resume_unless_*`, `test_import_notices_one_that_began_before_it` and `test_merge_continues_no_run_of_another_part_count` in `tests/python/test_python_repetitions.py`.
