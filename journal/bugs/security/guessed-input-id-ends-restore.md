# A team could end an admin's restore of many tables

**Found by** a model's reading of an earlier fix, and shown by a unit test.

**Symptom.** A credential begins a restore of its own table with the input ID of the admin's. Its drop of that table ends the admin's job, or the admin's job makes its table live.

**Cause.** A restore owns the tables of its input ID that its name lists. A restore of the cluster, or of over 500 bytes of names, lists none, and so owned all of that ID.

**Fix.** `AddTables` gives a table the attribute `listed` if its job lists tables, and a job without a list owns no such table. Only a credential for all tables can begin one without a list.

**Cost.** A batch of an earlier build of 0.5.0 now replays with that attribute, while a snapshot of that build lacks it. They differ only for two such restores with one input ID. Batches of 0.4.0 replay as they did.

**Test.** `JobIsolationTest.RestoreOfUnlistedTablesOwnsNoTableOfATeam`.
