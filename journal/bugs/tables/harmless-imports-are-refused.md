# Imports that could revert nothing were refused

**Found by** independent model testers of the [input records](import-repetitions-that-remain.md). Both were regressions of that fix, and lost no data.

| Steps | Cause | Fix |
|---|---|---|
| Two parts of over 16 MiB are imported as batches, the table is dropped, and both are imported again. | Only an empty table proved that the second part overwrites nothing. | A list, a tuple or a reader is read once more, to check that the table has none of its IDs. |
| One input becomes two versions, the first is published again, and the equal rows are imported by name. | The last record was that of the other version. | A finished record of the table itself decides, so unchanged rows need no flag. |

**Cost.** Such a part is read twice.

**What remains.** An iterator cannot be read twice, so it still needs an empty table (`test_long_iterators_can_be_imported_again_after_a_drop`, expected to fail). Checking each batch just before its write would leave half an import behind a refusal, and would take the second row of a repeated ID for a client's. I did not change the refusal of batches that resume beside another import after 200,000 repeated IDs.

**Tests.** `test_long_parts_can_be_imported_again_after_a_drop` and `test_equal_rows_can_be_imported_after_a_rollback_between_their_versions`.
