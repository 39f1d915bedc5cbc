# A node kept serving a batch of gets after its timeout

**Found by** an independent model tester of the clients.

**Symptom.** After a `get_many` of 60,000 keys on flash had timed out, the nodes did over 30,000 further flash reads. The client's next
calls timed out behind those values for a second.

**Cause.** The deadline of a frame was checked when it began, and by held reads, but not after a stall for the flash queue or for the client.

**Fix.** It is checked before each later stage of gets, and before each later scan item. The rest of the frame gets `kUnavailable`. Writes
already had their deadline checked before the append.

**Cost.** One read of the clock per 128 keys, from the second stage on.

**Test.** `DeadlineTest.RestOfAGetFrameIsRefusedAfterItsDeadline`.
