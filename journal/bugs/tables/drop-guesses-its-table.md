# A drop by name deleted a new table, or dropped nothing

**Found by** independent model testers of training and of the table catalog.

**Symptom.** Each case reuses a name whose drop is unfinished.

| Call | Result |
|---|---|
| A first `drop_table()` of the new table | Returned, and the table kept its 2,000 rows |
| A repeated `table drop --all-versions` | Deleted the new table's staged and replaced versions |
| `drop_table()`, repeated because its last request had timed out | Deleted the new table with 20,000 rows |

**Cause.** The client took every drop of such a name for a repetition. Only the published version had that rule, and Python let an error of the request that removes the entry escape, although the entry is the only evidence.

**Fix.** `SelectDroppedTables()` decides once for all forms. If the name has an unfinished drop and a version that may be newer, the call fails and names both choices. A handle, or `--expected`, names the exact table.
`--all-versions` removes the entries last, and the entry of a version has the last table ID at its drop, which proves that the remaining versions belong to an interrupted run. A failure to remove an entry is no failure of the drop.

My first version inferred that from the order of the IDs and the version of the last switch. A model tester of the fix showed that it refused a plain repetition in a restored cluster, whose tables have no switch
(`TableCatalogTest.DropOfAllVersionsContinuesUnlessOneIsNewer`).

I considered letting the refusal finish the earlier drop. A loop that retries would then delete the new table at its next attempt.

**Cost.** Such a repetition now fails where it succeeded. A process that is killed after the removal of the entry leaves no evidence, so only the exact forms are safe to repeat blindly.

**Test.** `CatalogModelTest` with the planted bugs `drop_is_taken_for_repetition` and `repeated_drop_takes_new_versions`; `test_drop_of_a_reused_name_needs_a_choice`; `test_python_drop_returns_although_its_last_request_fails`.

**No fix exists for that last case.** Take two executions. In both, a drop by name sends its last request, and a new table of that name is created and written. In the first, the process was killed before its exit, and its caller repeats it. In the second, it exited, and the caller now drops the new table on purpose. The nodes and the new process get the same messages in both, so they act alike: either the first loses the table, or the second does not drop it. A record after the exit is impossible, and a later request only moves the moment.

An import escapes this by its contents, which differ for most new requests. A drop has none, so the safe reading would refuse *every* drop by name of a name that was ever dropped, which is the ordinary use. Only the caller can add the missing fact, with a handle or `--expected`. `test_blind_repetition_of_a_drop_keeps_a_new_table` is expected to fail.

**A second reader** looked for the gap that the arguments about imports had: a refusal that affects few callers. None exists here.

| Idea | Why it fails |
|---|---|
| Refusing only if the new table has rows | So has nearly every table that a job drops and creates again. |
| Refusing only for some minutes after a drop | A repetition has no deadline, and a test suite reuses a name within a second. |
| A file of the caller that the process removes last | A kill can follow the removal, `ssh` can lose the exit status, and the repetition can run on another host. |
| Keeping the entry until the next drop of the name | That next drop is then always refused, or it is the repetition. |

The argument holds on its stated condition, that a first drop by name must work without a flag.
