# Repetitions of imports were still guessed

**Found by** an independent model tester of the fixes for imports. Each repeated on the real programs, and passed without its trigger. All imports below have the same IDs.

| Steps | Result | Cause | In 0.4.0 |
|---|---|---|---|
| An import creates its table and is killed. Another finishes, and clients write. The first is repeated. | Every row is reverted. | `PreserveReplacedCheckpoint()` returns early for a table that is still importing. | Yes |
| An import is killed. Another with other unsent rows finishes with `--resume`. The first is repeated. | Every row is reverted. | `TakeOverCheckpoint()` preserves nothing when it resumes, although the contents ID changes. | Yes |
| An import is killed, another finishes, and a version is published. The first is repeated. | It overwrites the new version. | `FindLastJob()` keeps only the last job of each earlier version. | Yes |
| A second import of equal rows is stopped by a publication, and repeated as its error says. | It overwrites the new version. | `RewriteStoredRows()` has no job. | Yes |
| An import awaits its first batch, while a second import of the stored rows finishes. | The earlier one then overwrites them. | The same | Yes |
| An import is killed, a version is published, and `--restart` completes it. | After every later publication, a new import needs `--restart`. | `FindLastJob()` returns an unfinished job of any earlier version, although a later one has settled it. | No |

**What the attempts so far show.** Three successive fixes each closed the cases that a tester had shown, and the next tester found more. The evidence about a run is spread over jobs, ended jobs, receipts and checkpoints, each with its own key and lifetime. One record per table *name* and input contents, which every run writes before its first row and which no other run replaces, would decide all of these by one rule.

**Fix.** That record is now in the catalog (`InputLog`). `ImportTarget::PlanRepetition()` applies the rule for files and batches: a recorded input resumes from its own checkpoint, or is written only if that reverts nothing, or needs `--restart`. An input without a record is new. `RestoreTarget::CheckFinishedRestore()` uses the same records. The copies of replaced checkpoints and `CheckReplacedImport()` are gone. Ended jobs count only for an input ID without any record, as after an upgrade.

The rewrite of unchanged rows now has a job, so it stops a slower import and has a record. Its condition and the comparison include the optimizer's state, and the comparison also whether the row expires.

The rule also closed cases that no tester had shown: a finished import or `restore --merge` that is repeated after another one has finished; a repetition into a table that was dropped, created and written; a repetition over a finished import in a table that a third part keeps hidden; and a `restore --table` whose version was replaced and dropped.

| Considered | Why not |
|---|---|
| The records as keys of the cluster, without a limit | They would stay in every scan and in `DBSIZE`, also after the last table is dropped. |
| The record as a part of `BeginJob` | Batches that turn out to differ from a checkpoint would be recorded without having written, and be refused later. A record after the first checkpoint also proves that a missing checkpoint was replaced. |
| Buffering 16 MiB of all batches before the job | A slow source would begin its job late, and a table of several parts could appear early. The record has the prefix that was read instead. |
| Refusing every second import | A nightly import of an unchanged file renews a time to live, and reverts nothing. |
| Forgetting the records when their name is dropped | The repetition would overwrite the next table of that name. |

**Wrong guesses.** My first version refused a repetition whose checkpoint an operator had deleted, although an error message advises that; a job that still runs proves that nothing replaced it. It also read batches before it had validated their schema, and crashed for a dimension of 0. Existing tests caught both.

**Cost.** One more catalog command per run, and about 35 bytes of the catalog per input. Going back to an earlier file or dump needs `--restart`, and so does importing a file again after a publication, or over rows of a re-created table. A replaced import can no longer `--resume`.

**What no rule can decide.**

- *A run that stops before its first request,* by a pause or a kill, has left nothing in the cluster. The execution in which it continues or is repeated after another import equals, message for message, the one in which it was first started then, and there it must write. It overlaps the other import, so that order is a valid one. The same holds until it has recorded its input, for it has written nothing.

I first listed two more cases here, and left a third open. They cannot be decided, but they [can be refused](late-repetition-counts-as-new.md).

**Tests.** `tests/python/test_python_input_records.py`, `InputLogTest`, and `test_histories_match_the_model`, which repeats any earlier import at any time, and fails for each of its seeds without the fix.

**A lead of the operator's model tester** then showed that a part of `restore --table` without a checkpoint published over a later version. It now uses the records of the other parts (`test_late_part_of_a_table_restore_needs_a_choice_after_a_publication`).

**An independent model tester of the fix** found seven more cases in twenty minutes, three of them regressions. None needed another rule, but each was a place where the records were incomplete or were not consulted.

| Case | Fix |
|---|---|
| Batches that share only their first one, across a publication | The prefix is recorded again when it has doubled, and is extended by the checkpoint of its own version. Once that version is forgotten, up to half of the sent rows are unknown. |
| An import that 0.4.0 had left unfinished reverted its successor (regression) | The successor records it from its checkpoint. An import that *finished* under 0.4.0 has left nothing. |
| Batches of over 16 MiB overwrote a re-created table | They need an empty table. I had checked only their first rows, so that several parts could be imported again without a flag. |
| A replaced import resumed after a rewrite of unchanged rows (regression) | The rewrite removes the checkpoint, like any run that replaces another. |
| An interrupted `restore --table` replaced a table that was created since | A created table has no switch, so its ID is compared with those of the restore's versions. If these were dropped, the restore needs a choice. |
| A repetition replaced a later import into a hidden table | A later record of the same IDs counts, also if it is unfinished. |
| A paused run replaced a successor that was skipping its written batches (regression) | That successor records its input before it skips. |
| Its leads: an expiry time set during a rewrite, and a `--resume` that writes nothing and so has no record | The rewrite's condition includes whether the row expires. A record counts for the name once its version has been published. |

The first push also broke `NeedsASnapshotAfterAMissedBatch`, which I had not run: a snapshot without its last byte, the empty list, still decoded. An empty list is now omitted.
