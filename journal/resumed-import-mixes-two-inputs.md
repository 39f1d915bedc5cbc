# An import that was repeated after another one mixed both

**Found by** an independent model tester of the bulk commands. The first and last case were leads, which tests then showed.

| Symptom | Cause | Fix |
|---|---|---|
| Version 1 was interrupted, version 2 imported, and version 1 repeated to roll back. It exited 0, and its first rows were of version 2. | It resumed, since it took those rows for newer puts. | If another import has begun since, it compares 64 written rows. If most differ, it needs `--resume` or `--restart`. |
| An import of regenerated IDs did not say that the rows of the interrupted one remain. | Only the path for equal IDs had that message. | It says so. |
| After an abandoned restore of a dump with only tables, the next one accepted a cluster with keys. | Such a restore never counted as abandoned. | It does. |

**Rejected.** Refusing after any other import: the parts of one table are imported at once, and each must resume. So an import that replaces less than half of the rows counts as newer puts.

**Cost.** Three requests per import, and up to 64 reads per resumption.

**Tests.** `test_import_resumes_after_another_unless_that_replaced_its_rows`, `test_import_that_may_be_a_repetition_is_refused[other files]` and
`test_rows_of_an_aborted_restore_are_listed_dropped_and_never_adopted`.
