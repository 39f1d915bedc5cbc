# A get that started 0.2 s after a crash waited for the failover

**Found by** an independent model tester of recorded histories. The get took 0.5 to 0.7 s in 10 of 10 kills, and 30 ms if the client had read in between.

**Cause.** Only a read that reported a silent leader started a leaderless session. A crashed node is marked down within 0.1 s. Clients then go to the pending leader, which holds their gets until the old lease ends, and nobody reports the old one.

**Fix.** A follower also suspects its leader when a connection to it is refused, and when a pending configuration replaces a leader that is marked down. The rules of a session are unchanged.
The first trigger is needed because followers commit nothing in a pending epoch, so a slot with a write in flight needs its session before that.

**Cost.** Each failover exchanges the followers' logs, as it did whenever a client was reading.

**What remains.** A paused or disconnected leader refuses no connection. If no client reads any of its slots before it is marked down, the slots with a write in flight wait for the rest of its lease, at most 0.4 s.

**Tests.** `LeaderlessReadTest.FirstReadInThePendingEpochIsServed`, `RefusedConnectionCommitsTheLastEntriesBeforeThePendingEpoch` and `test_followers_of_a_crashed_leader_start_sessions_before_any_read`.
