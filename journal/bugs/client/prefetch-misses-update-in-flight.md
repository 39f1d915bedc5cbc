# A prefetch that started during `backward()` missed the module's own step

**Found by** an independent model tester of training. With a loader thread that prefetches, 57 to 79 of 300 calls returned the rows from before the previous step.

**Cause.** An update recorded its IDs in the prefetches that existed when it *started*. One that began between then and the commit read the old rows and was never marked. The queue of prefetches also had no lock.

**Fix.** An update marks the prefetches that exist when it *ends*, and a prefetch registers before it submits its read. So each prefetch is either marked, or reads after the commit. The marks are shared by all modules of a process, which also fixes two modules of one table.

**Wrong first version.** It submitted the read while it held the new lock. `concurrent.futures` takes its own lock before a `fork()`, as this one does, so the two orders could deadlock. Found by reading; the read is now submitted outside the lock.

**Rejected.** A list of the updates in flight, copied into each new prefetch: it needs a second collection for the same effect.

**Cost.** One `np.isin` per pending prefetch and step, instead of one per used prefetch. Not measured.

**Tests.** `test_prefetch_that_starts_during_an_update_sees_it` and `test_prefetch_sees_the_update_of_another_module_of_its_table`.
