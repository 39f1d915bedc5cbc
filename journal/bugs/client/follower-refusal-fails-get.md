# A follower that refused the password failed a get

**Found by** an independent model tester of the clients, by reading.

**Symptom.** With follower reads, a get failed with `kUnauthenticated` although its leader accepted the password.

**Cause.** A refused connection finished every item that it held, also hedges and reads that had another replica to go to.

**Fix.** It finishes only the items whose slot that node leads. The others go to their leader.

**Cost.** None.

**Test.** `FollowerReadClientTest.LeaderAnswersIfAFollowerRefusesThePassword`.
