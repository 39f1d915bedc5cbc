# Without etcd, waiting commands made `open_table()` time out

**Found by** an independent model tester of the table catalog.

**Symptom.** Beside 600 threads in `create_table()`, queries took seconds or failed.

**Cause.** Queries and commands shared 64 operations per core, and a command that waits for etcd holds one for 2 s.

**Fix.** Each kind has its own 64.

**Cost.** Twice the bound on their memory.

**Test.** `TableCheckTest.WaitingCatalogCommandsDelayNoQuery`.
