# Concurrent `get_with_expiry()` calls exceeded the client's timeout tenfold

**Found by** an independent model tester of the clients.

**Symptom.** With `timeout=1` and paused nodes, the last of 320 asynchronous calls ended after 10 s.

**Cause.** These calls run in the loop's executor. An earlier fix counted the wait for a thread only towards an explicit `timeout=`. Scans and catalog queries never counted it.

**Fix.** Every read limits that wait by its timeout, or by the client's. Creations, drops and imports still wait without a limit: they have no overall deadline, and a program may start more of them than there are threads.

**Cost.** A read now fails if imports occupy every thread of the executor for its timeout.

**Test.** `test_reads_time_out_while_no_thread_is_free`.
