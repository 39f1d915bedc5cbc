# Deletes failed on a disk that filled while etcd was down

**Found by** an independent model tester, as a regression against 0.2.0.

**How it showed.** Puts got `TRYAGAIN` after 3 s, or a native timeout, instead of `DISKFULL`. 15 of 28 deletes in slots with puts failed too, for as long as etcd was down.

**Cause.** A leader holds a put that does not fit until the map [suspends the full voter or marks it as full](../../decisions/control/suspension.md). Without etcd, neither happens. The late
error of the put was a known price. But a slot's writes keep their order, so the deletes behind it timed out with it.

**Fix.** After a core has met such puts for 2 s, with no gap of a second, it refuses them without the mark. The controller normally decides within 0.8 s. The gap restarts the wait, so that an
earlier shortage does not make a leader refuse puts that a suspension would have saved.

**Rejected.** Letting deletes overtake a held put reorders the writes of a pipeline. Refusing at once while the leader finds etcd unavailable misses a controller that alone cannot reach it, and a full etcd.

**Cost.** If the controller needs over 2 s to suspend the only full node, as during its own failover, puts get `DISKFULL` until it does. Without etcd, a put that follows a pause of a second waits for 2 s, and so do the deletes behind it.

**Test.** `WriteOutcomeTest.PutIsRefusedBeforeDeletesTimeOutIfTheMapNeverShowsTheShortage`, and the tester's script.
