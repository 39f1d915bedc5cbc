# One client's continuous cuts starved all others

**Found by** reading, when cuts were designed.

**How it showed.** In the simulator, a client that requested a hold every millisecond made each `TakeCut()` of another client time out.

**Cause.** A node has one cut at a time, and gave the next one to the first request. A refused client backs off, so the client that asked most often won.

**Fix.** A hold states for how long its client has tried. A node refuses a shorter wait than the longest that it has seen in the last 2 s, until that client has released a hold.
A queue at each node was rejected: the nodes would order two clients differently, and each would get only some of its holds.

**Cost.** After a client has given up, the others wait for as long as it had waited, and at most 2 s.

**A regression.** An independent model tester of this fix found that three distant clients, whose attempts always fail, kept the longest waits and starved a near one. A client's wait now restarts
once it has held all nodes. `ClientsWhoseAttemptsAlwaysFailDoNotStarveAnother` covers that.

**What remains.** A program that writes the protocol itself can state any wait. It needs the right to read.

**Tests.** `ContinuousHoldsDoNotStarveAnotherClient` fails without the fix. `TwoClientsThatCutContinuouslyBothSucceed` and `ClientThatStopsWaitingDelaysOthersOnlyBriefly` cover the opposite error.
