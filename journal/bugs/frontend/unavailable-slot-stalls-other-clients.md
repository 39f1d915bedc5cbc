# Requests for an unavailable slot stalled other clients

**Found by** two independent model testers, of the Redis protocol and of replication.

**Symptom.** A pipeline of `EXISTS` behind one held write stopped every client of the node for 3 s. Writes to a slot that had lost
both followers paused the other writers of their core.

**Cause.** Both escaped the limit that applies to them. A finished read without a value stayed charged as held, which `EXISTS`
never checked, so one connection took the whole budget. A write of a leader without a lease is held by the replicator, but the
frontend judged by the route alone, and counted it against the core's window of writes in flight.

**Fix.** A finished read counts against its connection's backlog. A slot without a lease counts as held.

**Cost.** One more load of the lease table per write.

**Tests.** `IsolationTest.ResultsBehindAHeldWriteAreLimitedPerConnection` and `WritesOfALeaderWithoutSupportLeaveTheWindowOpen`.
