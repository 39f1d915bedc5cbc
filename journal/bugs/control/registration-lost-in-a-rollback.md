# A node exited with a false "another process registered"

**Symptom.** A node with an old or empty disk started after a rollback of etcd, and exited after `restore-metadata`.

**Cause.** An incarnation is the version of the map that registers it. The node registered in the rolled-back etcd before its peers had fenced it, and so got a lower
incarnation than its dead predecessor. The merge keeps the higher one, and the node took that for a running duplicate.

| Option | Result |
|---|---|
| The merge keeps the running process | Rejected on paper. Peers refuse a lower incarnation, and an earlier process may have voted with that number. |
| The agent registers again | Rejected on paper. The peer network and the catalog service have the first incarnation by then. |
| The program executes itself again if its registration never took effect | Chosen. It has served nothing. The new start probes the predecessor's address, so a real duplicate is still refused. |

**Tests.** `EtcdRollbackTest.RegistrationInARolledBackEtcdIsReportedAsLost` and `test_empty_node_that_registers_in_a_rolled_back_etcd_rejoins`.
