# One client's continuous cuts starved all others

**Found by** reading, when cuts were designed.

**How it showed.** In the simulator, a client that requested a hold every millisecond made each `TakeCut()` of another client time out.

**Cause.** A node has one cut at a time, and gave the next one to the first request. A refused client backs off, so the client that asked most often won.

**Fix.** A hold states for how long its client has tried. A node refuses a shorter wait than the longest that it has seen in the last 2 s, until that client has released a hold.
A queue at each node was rejected: the nodes would order two clients differently, and each would get only some of its holds.

**Cost.** After a client has given up, the others wait for as long as it had waited, and at most 2 s.

**A regression.** An independent model tester of this fix found that three distant clients, whose attempts always fail, kept the longest waits and starved a near one. A client's wait now restarts
once it has held all nodes. `ClientsWhoseAttemptsAlwaysFailDoNotStarveAnother` covers that.

**Tests.** `ContinuousHoldsDoNotStarveAnotherClient` fails without the fix. `TwoClientsThatCutContinuouslyBothSucceed` and `ClientThatStopsWaitingDelaysOthersOnlyBriefly` cover the opposite error.

## A forged wait

**How it showed.** A program that wrote the protocol itself, with the read-only password, stated the longest wait every millisecond. Another client's `take_cut()` timed out after 60 s.

| Option | Verdict |
|---|---|
| Limit the wait to the time since the node last served that client | Rejected on paper. An honest client is served by some nodes while it waits for the others, so it loses its rank there. |
| Limit each client's turn at a node | Rejected on paper. A cut needs all nodes at once, and the other client can stagger its turns. It can mirror any rule that one node decides alone. |
| A fixed order of the credentials | The first starves the others. |
| An order that all nodes derive from the Unix time | Chosen. |

**Fix.** Waits below 1 s are ordered as before. Among longer ones, the credential decides, then the address, and only then the wait. The order of credentials and addresses is a hash that changes every 3 s, and every second turn reverses the one before.
So one competitor delays a cut by at most about 9 s. The Unix time decides only who goes first, never whether a cut is right.

**Cost.** Two honest clients that have both waited 1 s are served in any order. They can then block each other for further turns, if nodes have wrong wall clocks or see different addresses of one client.

**What remains.** Clients with the same credential and address cannot be told from one client with many connections, and can still starve each other. Each further address of a credential takes a share of its turns.

**Tests.** `test_forged_waits_do_not_starve_another_client`. `ForgedWaitStarvesAClientOfTheSameCredentialAndAddress` shows what remains.
