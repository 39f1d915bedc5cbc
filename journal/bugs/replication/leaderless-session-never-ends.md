# A leaderless session could outlast the leader's return

**Found by** an independent model tester, by reading, and then shown by a scripted test. Only a message of the leader to the session's core ends a
session. Normally that is the reply to the first probe. If that was lost with its connection and the leader had no writes, its heartbeats kept
extending the session. The answers stayed right, but each read took a round trip to the other follower.

**Fix.** Each newly answered heartbeat makes the session probe the leader again. Ending the session on a heartbeat would also end it for a leader
whose serving core is stuck.

**Test.** `LeaderlessReadTest.SessionEndsOnceAnIdleLeaderReturns`.
