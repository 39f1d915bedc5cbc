# A get that started 0.2 s after a crash waited for the failover

**Found by** an independent model tester of recorded histories. The get took 0.5 to 0.7 s in 10 of 10 kills, and 30 ms if the client had read in between.

**Cause.** Only a read that reported a silent leader started a leaderless session. A crashed node is marked down within 0.1 s. Clients then go to the pending leader, which holds their gets until the old lease ends, and nobody reports the old one.

**Fix.** A follower also suspects its leader when a connection to it is refused, and when a pending configuration replaces a leader that is marked down. The rules of a session are unchanged.
The first trigger is needed because followers commit nothing in a pending epoch, so a slot with a write in flight needs its session before that.
A paused or disconnected leader refuses no connection. So a follower with an uncommitted entry also suspects, at its tick of 100 ms, a leader that has been silent for 25 ms.
My first version of that checked before the tick had retired the committed entries, and probed healthy leaders; `StreamTest` counted the messages.

**Cost.** Each failover exchanges the followers' logs, as it did whenever a client was reading. So does a stall of a leader with writes in flight.

**Tests.** `LeaderlessReadTest.FirstReadInThePendingEpochIsServed`, `RefusedConnectionCommitsTheLastEntriesBeforeThePendingEpoch`, `FollowersCommitTheLastEntriesOfASilentLeaderWithoutARead` and `test_followers_of_a_crashed_leader_start_sessions_before_any_read`.
