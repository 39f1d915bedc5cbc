# After a power loss, a slot waits for its third replica

**Found by** a model that tested the promises on virtual machines: four of five machines restarted, and 60% of the slots stayed unavailable.
**Not fixed, on purpose.**

A write is acknowledged once the leader and one follower have it. Suppose that A and B restart, and C stays down.

| History | A's log | B's log | Right answer |
|---|---|---|---|
| The last write was number 9. | 9 | 9 | Serve |
| Write 10 was acknowledged by A and C. A came back with an old disk. | 9 | 9 | Wait for C |

A and B see the same in both, and the second has only one old disk, which the store promises to survive. Nothing on a disk proves that it is
current. A counter in etcd would have to advance with every write, and a mark of a clean shutdown is absent after a power loss.

`force-recover --accept-data-loss --stopped-nodes C` is the operator's statement that the disks are current. It then loses nothing, since each
acknowledged write is on A or B.

**Test.** `test_two_intact_replicas_serve_after_a_power_loss`, expected to fail.
