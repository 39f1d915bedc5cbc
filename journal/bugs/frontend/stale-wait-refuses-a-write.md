# An idle connection made an equal write fail at once

**Found by** an independent model tester of the Redis protocol.

**Symptom.** Beside idle pooled connections, a third of the equal writes of another connection got `UNKNOWNOUTCOME` within 1 ms.

**Cause.** The guard gives up on a connection after 1.5 s of waiting without progress. The start of that wait was cleared only by a later
report, and an idle connection is asked every 5 s. A write that had waited only for its own report left the start behind.

**Fix.** The wait starts when its query is sent, so an answer always follows and ends it.

**Failed attempt.** Starting the wait again if no write had waited for 500 ms. After a crash, redis-py resends a cluster pipeline one
command at a time, to changing leaders, so each command then waited 1.5 s for the dead node.
`test_pipelines_keep_their_order_while_slots_move` hung.

**Test.** `test_idle_connections_do_not_refuse_equal_writes`.
