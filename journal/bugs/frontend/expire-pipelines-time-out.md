# Pipelines of EXPIRE timed out on a healthy cluster

**Found by** an independent model tester of the Redis protocol.

**Symptom.** `EXPIRE` of 600 values of 512 KiB gave about 400 `TRYAGAIN`. `EXPIRE` of small rows on flash stalled all writers of
the core for 3 s at a time.

**Causes.** The window of writes in flight counted the request, but the leader writes the whole value again. Thousands were admitted
at once and outlived their deadline. Separately, a sweep of held writes stopped after 16 slots, and relied on one of those to
schedule the rest. A slot that awaits a flash read schedules nothing.

**Fix.** The window also counts the value that the write is likely to find, and 8 KiB if that is on flash, since a slot's writes
read one value at a time. Both protocols share the estimate. An interrupted sweep schedules its own continuation.

**Cost.** One index lookup on the receiving core for a write that needs its key's value.

**Tests.** `IsolationTest.ExpiryChangesCountTheirValuesAgainstTheWindow`. The lost wake-up has no test of its own, because the smaller
window now hides it.
