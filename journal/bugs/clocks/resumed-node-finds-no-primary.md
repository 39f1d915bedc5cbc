# A resumed node answered `CLUSTER SLOTS` with `CLUSTERDOWN`

**Found by** `test_writes_during_a_pause_of_the_leader_delay_no_other_key`, once etcd resumed before its check again: in 15 of 32 runs on busy processors. That failure is probably why [the test had been weakened](../../measurements/cluster/audit-of-weakened-tests.md).

**How it showed.** A node resumed from a pause with stopped clocks, and was marked down a moment later. It told a new cluster client that it had lost contact with its peers, which all ran. If it was not marked down, it named itself as the primary.

**Cause.** It asks each peer whether that is the client's primary, over a link from before the pause. A peer discards requests whose send time shows that they have expired, and after a pause all of them seem so for 100 ms.
Commands are retried for longer than that. The search makes two attempts at once.

**Fix.** A search is answered however old it seems. It costs a peer no more than a refusal.

**Test.** `test_resumed_node_names_the_same_nodes_to_a_cluster_client`.
