# The scripted nodes of a client test disagreed on their routes

**Found by** a model developer who ran the unit tests on overloaded processors. `ConcurrentBatchesReadTheirWritesWhileConnectionsClose` failed in 17 of 75
runs, and seemed to read the values of its previous round.

**Cause.** The test ignored the statuses, so a get that had found no key left its previous value in the buffer. Only the first scripted node knew the
cluster's routes; each other one called itself the leader of all slots, under the same version. After prolonged misrouting, a client accepts a
table of any version, since etcd may have been rolled back. It then asked one node for every key. Real nodes have one table per version.

**Wrong guesses.** A late write on a closed connection, which a scripted node does not deduplicate; and a tunnel, which it mistook for its own
connection. Closing tunnels changed nothing, and stays because the mistake is possible.

**Fix.** Every scripted node has the cluster's routes, and the test also checks each status. With 12 copies on one busy processor, it failed 68 of 72
runs before, and none of 144 after.
