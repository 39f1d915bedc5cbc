# A replaced leader answered TRYAGAIN without end

**Found by** an independent model tester of recorded histories.

**Symptom.** A node was cut off from its peers and etcd, or its disk was stuck, while clients still reached it. The others failed
over in 0.8 s, but redis-py had no success for as long as the fault lasted.

**Cause.** The node's own map still named it, so it answered `TRYAGAIN`, after which redis-py does not reload its map. A client that
did reload could get the stale map from the same node.

**Fix.** A node is *isolated* if it leads slots by its map, and has had neither support from any peer nor a new map for 3 s. It then
answers `CLUSTERDOWN` in place of `TRYAGAIN`, refuses the topology commands, and reports `cluster_state:fail`. The condition is per
node, not per slot: a slot that has only lost its followers has no better node to ask.

**Cost.** The last running node of a cluster gives stock clients no map. None of its slots can serve then.

**Test.** `IsolationTest.LeaderWithoutSupportMakesClientsAskAnotherNode`.
