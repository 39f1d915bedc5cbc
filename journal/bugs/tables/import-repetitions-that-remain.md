# Open: repetitions of imports that are still guessed

**Found by** an independent model tester of the fixes for imports. Each repeated on the real programs, and passed without its trigger. Each has a script in `tests/reproductions/catalog` that is expected to fail. All imports below have the same IDs.

| Steps | Result | Cause | In 0.4.0 |
|---|---|---|---|
| An import creates its table and is killed. Another finishes, and clients write. The first is repeated. | Every row is reverted. | `PreserveReplacedCheckpoint()` returns early for a table that is still importing. | Yes |
| An import is killed. Another with other unsent rows finishes with `--resume`. The first is repeated. | Every row is reverted. | `TakeOverCheckpoint()` preserves nothing when it resumes, although the contents ID changes. | Yes |
| An import is killed, another finishes, and a version is published. The first is repeated. | It overwrites the new version. | `FindLastJob()` keeps only the last job of each earlier version. | Yes |
| A second import of equal rows is stopped by a publication, and repeated as its error says. | It overwrites the new version. | `RewriteStoredRows()` has no job. | Yes |
| An import awaits its first batch, while a second import of the stored rows finishes. | The earlier one then overwrites them. | The same | Yes |
| An import is killed, a version is published, and `--restart` completes it. | After every later publication, a new import needs `--restart`. | `FindLastJob()` returns an unfinished job of any earlier version, although a later one has settled it. | No |

**What the attempts so far show.** Three successive fixes each closed the cases that a tester had shown, and the next tester found more. The evidence about a run is spread over jobs, ended jobs, receipts and checkpoints, each with its own key and lifetime. One record per table *name* and input contents, which every run writes before its first row and which no other run replaces, would decide all of these by one rule. That has not been tried.
