# An import that was repeated after another one mixed both

**Found by** an independent model tester of the bulk commands. The first and last case were leads, which tests then showed.

| Symptom | Cause | Fix |
|---|---|---|
| Version 1 was interrupted, version 2 imported, and version 1 repeated to roll back. It exited 0, and its first rows were of version 2. | It resumed, since it took those rows for newer puts. | If another import has begun since, it compares the written rows. If any differs, or the files' attributes do, it needs `--resume` or `--restart`. |
| An import of regenerated IDs did not say that the rows of the interrupted one remain. | Only the path for equal IDs had that message. | It says so. |
| After an abandoned restore of a dump with only tables, the next one accepted a cluster with keys. | Such a restore never counted as abandoned. | It does. |

**Rejected.** Refusing after any other import: the parts of one table are imported at once, and each must resume.

**A failed attempt.** The first fix compared 64 rows, and refused only if most differed. An import that had replaced fewer still left a mixture.

**Cost.** Three requests per import, and a read of the written rows per resumption after another import. Clients' puts and repeated IDs then also need `--resume`, or restart the import of a hidden table.

**Tests.** `test_import_is_refused_after_another_has_replaced_one_row`, `test_import_resumes_after_another_unless_that_replaced_its_rows`, `test_import_that_may_be_a_repetition_is_refused[other files]` and
`test_rows_of_an_aborted_restore_are_listed_dropped_and_never_adopted`.
