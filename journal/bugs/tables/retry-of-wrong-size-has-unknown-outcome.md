# A retried update of a row with the wrong size got an unknown outcome

**Found by** the author of [row updates](../../decisions/replication/row-updates.md), as a limit of the log's format.

**How it showed.** A raw put had given a row another size. If the first attempt of an update was lost, its caller got `kUnknownOutcome` instead of `kRowSizeMismatch`.

**Cause.** No entry type could record that refusal, so the first attempt could still succeed once the row had been replaced. The client was right not to report the refusal.

**Fix.** The third bit of the type, which [another fix](replaced-write-has-unknown-outcome.md) added, has room for it. The refusal of a retry is logged with its request ID, and the reply says that it is final.

**Cost.** One more entry type in format 5.

**Tests.** `RowUpdateTest.RetryThatMeetsAWrongSizeDecidesALateFirstAttempt`, in which the late attempt succeeded before the fix, and `BatchTest.RefusalOfARetryIsFinal`. On real processes, `test_wrong_row_size_of_a_retry_decides_a_late_first_attempt` drops the first attempt in a proxy, and delivers it after the row was replaced, also across a restart of all nodes.
