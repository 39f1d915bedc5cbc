# An idle connection made an equal write fail at once

**Found by** an independent model tester of the Redis protocol.

**Symptom.** Beside idle pooled connections, a third of the equal writes of another connection got `UNKNOWNOUTCOME` within 1 ms.

**Cause.** The guard gives up on a connection after 1.5 s of waiting without progress. The start of that wait was cleared only by a later
report, and an idle connection is asked every 5 s. A write that had waited only for its own report left the start behind.

**Fix.** The wait starts again if no write has waited for 500 ms. Counting from each write's arrival would make every window of a resent
pipeline wait 1.5 s for a dead node.

**Test.** `test_idle_connections_do_not_refuse_equal_writes`.
