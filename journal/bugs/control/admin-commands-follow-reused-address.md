# Administration commands could act on another cluster

**Found by** an independent model tester of the control plane, by reading. `remove-node`, and any command whose seed fails, sends its request
to other addresses of the map. One of them may by now belong to another cluster with the same password.

**Fix.** The first status pins the cluster ID. Every later connection reads the status before it sends a request, and counts as unreachable if
the ID differs. A field in the request would save that round trip, but nodes of 0.2.0 would ignore it.

**Test.** `test_commands_ignore_another_cluster_at_the_address_of_a_node`.
