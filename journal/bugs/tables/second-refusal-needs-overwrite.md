# A run that was refused for space twice needed `--overwrite`

**Found by** a model reader of the bulk commands, as a lead; a test then showed it.

**Symptom.** An import or restore failed at the disk limit, and so did its repetition. The third run said that it could not tell whether some keys were written.

**Cause.** The nodes repeat a refusal for its ID, so the second run sent those items with new IDs, and marked their positions as unknown. It learned each outcome, but saved none.

**Fix.** Before it fails, it saves which of those items were refused. The next run writes only these. It erases that list with the save that precedes their next attempt, so a kill leaves them unknown.
If the checkpoint's own partition refuses the list, the next run still needs `--overwrite`.

**Cost.** One more save, with about a byte per refused item.

**Test.** `test_run_that_was_refused_for_space_repeatedly_resumes` in `tests/integration/test_bulk_ownership.py`.
