# Below its limit of 100,000 tables, the catalog outgrew its file and could never change again

**Found by** an independent model tester of access control.

**Symptom.** At 98,438 tables with names of 128 bytes and every option, no node could store the catalog. Every later command timed out, including the drops that would have made it smaller.

**Cause.** A region of the file had 209 bytes per table, and a record can have about 250. A batch is replaced only once most voters have stored its result.

**Fix.** The regions for a large catalog have 32 MiB. The first region cannot grow, since the second one of an existing file follows it, so a third takes its place when needed.

A limit on the encoded size would have had to reserve the growth of each record at its drop. That lowers the count of tables, and does not help a cluster that is already stuck.

**Cost.** The sparse file has 84 MiB instead of 40. It takes no more space until a snapshot nears 20 MiB.

**Test.** `CatalogReplicaTest.StoresTheMostTablesWithTheLargestRecords`.
