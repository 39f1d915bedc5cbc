# Nodes on shared hosts were suspended in turn

**Found by** a [run on 200 machines](../../measurements/cluster/where-the-time-goes.md). Without any fault, the controller suspended 57 nodes 288 times in five minutes, and `wait-healthy` did not pass.

**Cause.** The hosts took processor time from one guest after another. Each was then far slower than the median for a second or more, which is all that the controller asked. It never learned that such nodes recover by themselves.

**Fix.** The controller counts the nodes that have been slow in the last two minutes and are not slow now. Once they are a twentieth of the cluster, and at least three, a node must be slow for 12 s without a break before it is suspended.
Nodes that stay slow do not count, so a slow rack or a batch of bad disks is still suspended at once. A node that trails is too.

| Rejected on paper | Why |
|---|---|
| A limit on the count of suspended nodes | The next real fault would keep its votes for good. |
| A higher baseline while many nodes are slow | The same, and it would readmit the nodes that stay slow. |

**Cost.** In such a cluster, a real fault delays requests for 12 s longer. A new controller starts without this memory.

**What remains.** The first suspensions still happen, and so do those of a node that is slow for over 12 s at a time. The fix was not run on 200 machines, and the run did not record how long its nodes were slow, so the gain there is unknown.
The run's 81 failovers had another cause: those nodes missed their heartbeats.

**Tests.** `NodesThatAreSlowInTurnKeepTheirVotesUnlessOneStaysSlow` and `NodesThatStaySlowDoNotDelayTheNextSuspension`.
