# An MGET within its limit was refused if its values were on flash

**Found by** an independent model tester of the Redis protocol.

**Symptom.** `MGET` of 8,192 expiring values of 512 bytes succeeded from the cache, and failed from flash with the limit of 4 MiB.

**Cause.** The index has only the size of a record. The estimate of its value did not subtract the expiry time, and padding could
move it either way.

**Fix.** The check before the reads uses a lower bound, and a second check after them uses the exact sizes.

**Cost.** An `MGET` that exceeds the limit by less than 8 bytes per key reads flash before it is refused.

**Test.** `IsolationTest.MultiGetLimitIsExactForValuesOnFlash`.
