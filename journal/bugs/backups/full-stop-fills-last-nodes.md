# Stopping the nodes in turn filled the last ones

**Found by** an independent model tester of the control plane, who followed the documented upgrade with 3 s between the stops of eight nodes.

**Symptom.** The restarted cluster had between 2,746 and 10,869 replicas per node. Three nodes were full, nearly every put was refused, and `wait-healthy` exited 0.

**Cause.** A slot with one live holder gets a substitute after 1.5 s, even beyond the limit of 90%. Nothing recorded that, so nothing moved the replicas back. Two overlapping restarts had the same effect.

**Fix.** The slot map keeps such a slot's *original target*. Its nodes keep their replicas, and become the target again once they are all up. An operator's move, a drain, or the repair of its only absent node ends that.
It is in the map because the controller stops too.

In an upgrade from 0.4.0 the old controller moves the replicas. So the manual now stops etcd first, which freezes the map. `wait-healthy` fails while a node that refuses puts has a tenth more replicas than the mean, and names `rebalance`.

**Rejected.**

- No substitute for nodes that stop on request. Their slots would be unavailable for the whole `repair_delay`, and kills have the same effect.
- A rebalance once all nodes are up. It would undo an operator's moves, and fill new nodes unasked.

**Cost.** Format 4 of the slot map, with one more byte per range. A node that returns long before another keeps a replica that it does not use.

**Tests.** `test_nodes_that_stop_in_turn_get_their_replicas_back` and `test_full_node_with_more_than_its_share_is_not_healthy` in `tests/integration/test_cluster_history.py`, and `SubstituteTest`.
