# A quick restart disabled leaderless reads for that node's next failure

Found by an independent model tester of the unreleased 0.3.0. A node was killed under gets and was back within 2 s. At its next
failure, however much later, gets waited 0.75 s instead of 20 ms.

## Cause

A follower has one session for each leader node and partner core. Only a message of the same process ended it, or 2 s without a
heartbeat reply from that node, which the new process supplied. The session for the dead process stayed, and blocked the next.

## Fix

A session is replaced when one is needed for a later incarnation of its leader or of its partner. Comparing for inequality would let
the slots that the old and the new process lead end each other's sessions in turn. It costs nothing.

Test: `LeaderlessReadTest.SessionForARestartedLeaderDoesNotBlockTheNextOne`.
