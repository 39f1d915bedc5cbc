# A repeated write ID applied a write whose condition had failed

**Found by** two independent model testers, one of recorded histories and one of the C++ client.

**Symptom.** A `kIfAbsent` put with an ID from `CreateWriteId()` got `kConditionFailed`. After a delete of the key, the same ID with `is_repeated` got `kOk` and stored its value.

**Cause.** Only the failure of a retry is [logged with its ID](applied-condition-reported-as-failed.md). That suffices for the client's own retries, which end at the first result. A caller can repeat its ID after one.

**Fix.** A conditional item with a caller's ID is always sent as a retry. A rejection of its first attempt is still `kInvalidItem`.

**Cost.** The leader searches for each such ID, and logs its failure. Among the tools, only the expired records of a `restore` are such items.

**Test.** `CoreTest.HasTheFailureOfACallersWriteIdLogged`.
