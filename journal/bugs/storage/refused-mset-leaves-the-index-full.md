# One refused MSET kept a node suspended

**Found by** the author of a fix, while adapting a tester's script for the index reservation. A leader refused an `MSET` of 65,536 keys with room for fewer. It was
suspended as `index_full`, and was still suspended 60 s later, although its index held the same keys as those of its peers.

**Cause.** `CanInsert()` tells its caller that a request can never fit by making `GetFill()` report a full index until the next call. `GetPressure()` reads the same
value. Without a later put in that partition, the node kept reporting a full index, and its peers would refuse new keys for its slots.

**Fix.** Admission reads the result and resets it. A leader's refusal is already reported for a few ticks. A follower's now counts as pressure for 1 s, which
the resends of the entry renew. Recovery left the same state after its trial of the uncommitted keys.

**Cost.** None.

**Test.** `PartitionTest.RefusalOfALargeEntryLeavesNoLastingPressure`.
