# A drop that reported "no effect" had dropped the table

**Found by** an independent model tester of backups, on a cluster with one node of 0.1.0.

**Symptom.** `table drop` failed with "the operation had no effect", and the table could not be opened again.

**Cause.** The drop marked the table before its first scan, and quoted that request's status as the command's.

**Fix.** `DropTable` first reads one page of 268 slots, and changes nothing if a node refuses. A later error says that the table is
dropped and that rows may remain. My first version looked only for `kUnsupported`; the original script showed that a node of 0.1.0
can also cause `kProtocolError`.

**Cost.** One small scan per drop.

**Test.** `MultiTableTest.DropThatCannotScanLeavesTheTableLive`.
