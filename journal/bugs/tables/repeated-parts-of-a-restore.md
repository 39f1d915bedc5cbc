# Parts of a restore that were repeated together refused each other

**Symptom.** After all parts were killed and repeated at once, all but one failed with "another run has taken over". Independent testing found it.

**Cause.** `Catalog::EndJob()` did not copy the job's part. Each repetition took the end of another part's earlier run for a takeover. The simulator repeats a failed process, which hid it.

**Fix.** An ended job keeps its part. A job that another part of the same restore has ended no longer counts as a takeover either, as when the count of parts changes.
The test is `JobRulesTest.PartsThatStartTogetherAllReplaceAnEarlierRestore`.
