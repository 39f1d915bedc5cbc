# One machine with etcd and a leader came back old, and a put was lost

[Map confirmation](../../decisions/control/map-confirmation.md) has since replaced these fixes. The triggers are in `etcd_rollback_test.cc` and `data_nodes_test.cc`.

**Found by** reasoning, and shown by an independent model tester of recovery. The machine activated a configuration, committed a put with
the new voter, and returned with a disk from before the activation. No node had seen the activation, so none fenced etcd.

**Cause.** The replacement of the pending configuration sealed only the old voters, whose survivors lacked the put.

**Fix.** If a configuration was pending at the end of an outage of etcd, or at the controller's start, and its leader has failed, its
followers that are up become recovery sources. The next seal includes their logs.

Doing so for every failed pending leader was rejected: a source that fails before the next activation leaves its slot to `force-recover`,
and without an outage etcd cannot have been rolled back. Sealing all pending voters instead would make each planned transfer wait for its slowest voter.

**Cost.** That wait, if the follower also fails within the failover.

**Test.** `LostMetadataTest.SealAfterAnEtcdOutageCoversTheFollowersOfAFailedPendingLeader`.
