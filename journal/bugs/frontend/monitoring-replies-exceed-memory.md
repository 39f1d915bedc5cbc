# Monitoring commands were outside the memory budget

**Found by** an independent model tester of the input guards.

**Symptom.** 4,000 connections that each sent `SLOWLOG GET 128` took a node of 256 MiB to 478 MiB.

**Cause.** Nothing limited the operations on the control loop, and each held a copy of every core's log and its reply.

**Fix.** A core runs 8 at a time, and the other connections wait in FIFO order. Administration requests have 8 of their own, since
they can take seconds. Charging an estimate to the budget was rejected, because `INFO` must answer when that is exhausted.

**Cost.** None for a few monitoring connections.

**Test.** `IsolationTest.ControlOperationsTakeTurns`.
