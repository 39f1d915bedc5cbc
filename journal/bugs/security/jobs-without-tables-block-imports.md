# One credential's jobs blocked every import and restore for good

**Found by** an independent model tester of credentials.

**Symptom.** After 665 `BeginJob` commands without tables, every import failed at the limit of the job list. No table existed that an operator could drop.

**Cause.** At the limit, only imports into live tables were evicted.

**Fix.** Restores of selected tables that own no table are evicted first, oldest first. They have written no row. Every other job ends with the drop of a listed table.
A restore of the cluster is exempt, since it may have only keys, and needs the right to all tables.

**Test.** `JobIsolationTest.RestoresWithoutTablesAreEvictedFirst`.
