# Release 0.4.0 accepted an upgraded directory, and lost its new tables

**Found by** an independent model tester of [the fix](refused-command-takes-effect-later.md) that added a stored command, before any release.

**Symptom.** After a rollback, 0.4.0 started without the new table, and gave its ID and rows to another. A node that an upgrade had missed kept a wrong catalog.

**Cause.** I had assumed that 0.4.0 would fail on the new command, and raised no version. It skipped any command that it could not decode, and still adopted the batch's stamp.

**Fix.** The data directory, the slot map and the protocols have new versions, which 0.4.0 refuses. A replica no longer executes a batch with a command that it cannot decode. It logs that, and serves no table.

**Cost.** Each batch is decoded twice.

**Test.** `CatalogReplicaTest.DoesNotSkipAnUnknownCommand`.
