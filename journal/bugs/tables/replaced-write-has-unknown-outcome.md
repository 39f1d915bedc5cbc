# A write to a replaced version got `kUnknownOutcome` instead of `kTableReplaced`

**Found by** a model tester's recorded check of 0.4.0, in about 1% of such writes under faults.

**Symptom.** A trainer learned only that its update might have been applied, and not that it had to open the table again.

**Cause.** The first attempt was lost with its connection, and the retry was refused. That refusal was not logged, so the first attempt could still arrive after a rollback and take effect. The client was right not to report it.

**Fix.** The refusal of a retry is logged with its request ID, as for a full disk, and the reply says that it is final. This needs a fifth entry type. Reusing that of a failed condition would have given a further attempt the wrong reason.
A job's write gets `kTokenRevoked` instead, which is never logged, because the job's next run repeats the request IDs.

**Cost.** One empty entry per refused retry. A caller that repeats such a write with the same ID after a rollback is refused again. The entry type takes a third bit in the log and in the streams between nodes.

**Test.** `CatalogRefusalTest.RefusedRetryStopsADelayedFirstAttemptAfterARollback` and `BatchTest.RefusalOfARetryIsFinal`.
