# A rejected connection had the ID of an accepted one

**Found by** an independent model tester of crashes, with UndefinedBehaviorSanitizer.

**Symptom.** At `max_connections`, a node crashed in `DeliveryTracker::UpdateReport()`, in 4 of 7 runs on busy processors. Without a crash,
the resend of the newest client was applied twice, and revived a deleted key.

**Cause.** A connection's ID was the count of accepted connections, which a rejection does not raise. The tracker finds a connection's
writes by that ID. So the close of the rejected socket reported the other client's replies as delivered, or dereferenced the null connection
of a client that was between two cores.

**Fix.** The ID counts accepted and rejected connections.

**Test.** `test_rejected_connection_does_not_settle_the_writes_of_another`. The crash has no test of its own: it needs the same shared ID.
