# Empty new nodes marked every data node down

**Found by** two independent model testers, of recovery and of the guards. Four to six new nodes that reached etcd and each other, but
no data node (a firewall, a wrong peer secret), took the controller role and marked all data nodes down. That lasted after they were stopped.

**Cause.** A node without slots had only its neighbors by ID as peers, so consecutive new IDs "heard a majority". The data nodes counted
the same neighbors against themselves.

**Fix.** Only data nodes count towards a majority, and every node also watches its nearest data nodes. A node without data is connected
only while it hears a data node, and takes the role only with a majority of them. Its suspicion of a data node counts only if a data node
shares it.

| Tried on paper | Why not |
|---|---|
| Ignore every report of a node without data | With such a controller, the last live data nodes may all be marked down, and their own reports count for nothing. Nobody could mark the dead ones down. |
| Data nodes are those that a configuration names | A returning learner has data, and its vote must count, or each second failure takes 1.5 s longer. Targets count if they have been voters. |
| A down node takes the role from a controller that has stopped writing to etcd | An idle controller writes nothing either. |

**Cost.** If every data node that is up dies, the controller among them, and the surviving data nodes are a minority that is marked down,
nobody is marked down until one of them restarts. Their slots have no quorum in that state anyway.

**Test.** `NewNodesTest.UnreachableNewNodesChangeNoSlot`.
