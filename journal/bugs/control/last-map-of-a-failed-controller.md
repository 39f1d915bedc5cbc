# Tables did not open after etcd and the controller had failed together

**Found by** `test_table_opens_without_etcd_and_one_slot`, once, on an overloaded machine.

**Cause.** Nodes acknowledge a map to the controller, or through etcd. If both failed between a commit and its confirmation, a quorum had stored the map and
no node could learn that. A catalog query waits until its node has published every map that a quorum may have stored, so it failed until etcd returned.

| Option | Result |
|---|---|
| Acknowledge to the standby controllers too | They can be among the failed nodes. |
| Acknowledge to the heartbeat peers | In a large cluster those are no quorum. |
| Answer a `VersionRequest` with the overdue acknowledgement | Chosen. The querying node asks the whole quorum set anyway, and confirms the map itself. |

`EtcdRollbackTest.SynchronizationConfirmsTheLastMapOfAFailedController` fails without it. The run that had failed left no log, so that it had this cause is an inference.
