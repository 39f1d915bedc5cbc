# RESP SCAN ended normally without the keys of a slot that had moved

**Found by** a model reviewer, in the documents, which stated it as a limit. Leader balancing causes it with no fault.

**Cause.** A client scans each node once. A slot that moves from a node that has not reached it to one that has passed it is
returned by neither. Each node skipped whatever it did not serve at that moment.

**Fix.** A node's scan now covers exactly the slots for which its `CLUSTER SLOTS` names it, or fails. The cursor has a 15-bit tag
of that set and of the key order, and a page fails if the tag differs, or if a slot of the set redirects. The error is `ERR`,
because a retry of one page cannot help. Restarting the node's scan instead would cover a gained slot, but not a lost one.

A hash keeps the cursor stateless across cores and restarts, and misses one change in 32,767. A map version does not fit: the
cursor has 53 bits, and most versions do not concern the node.

**What remains.** A slot can also move after the scan of its new leader has ended, and before that of its old leader has
begun. Each node then answers completely for its own slots. Neither can know of the other's scan, because `SCAN 0` carries no
state, so only the client can detect this. redis-py starts the scans of all nodes together, which leaves a window of a few round
trips. A client that scans one node after another should compare `CLUSTER SLOTS` before and after, or use the native scan.

**Cost.** A scan fails if a leader changes meanwhile. The cursor has 24 bits of the hash instead of 30, so in a slot of a million
keys about one page in 16 repeats a key.

**Tests.** `ScanTest.FailsIfTheNodeGainsOrLosesASlotBetweenPages` and `FailsIfASlotOfItsMapHasAnotherLeader`. The remainder:
`test_scans_of_one_node_after_another_miss_no_moved_slot`, which is expected to fail.

## Second attempt

**Cause of most of the remainder.** A client that scans one node after another is nearly always scanning some node. With three nodes, a
slot could move from the third to the first during the whole scan of the second, which checked only its own slots. Also, the old leader
could apply the activation before the new one did, so that for a moment neither listed the slot.

**Fix.** The tag now covers the leader of every slot, and is checked again when a page is sent. A last page also fails while any slot has a
pending leader. The new leader has the pending map before the activation exists, which closes the second window. A miss now needs a whole
reconfiguration between the last page of one node and the first of the next, however long the scan is.

**Why that gap cannot be closed.** Client 1 scans A, a slot moves from B to A, and client 1 scans B on a new connection. Or client 1
scans only A, the slot moves, and client 2 begins a complete scan at B. B receives the same in both cases, after any delay, and
so would all nodes together. It would have to fail, or list a slot that it does not lead, for every later scan.

| Option | Defect |
|---|---|
| B fails `SCAN 0` for some seconds after it has lost a slot | A script that moves slots, waits until the cluster has settled, and scans would fail. A longer gap is still missed. |
| B fails once per connection | ioredis and redis-py connect when they first need a node. With 200 nodes, a scan would have to start 200 times. |
| B also lists the lost slot | Every scan would return its keys twice, and B may have no replica, or a stale one. |

The same holds for a stale map of ioredis. It reads the map on another connection, possibly from another node, and its `SCAN 0` is that of a
client with a current map. An independent model tester showed the same for redis-py after a fork or a reconnect.

**Cost.** Any leader change fails the running scans of all nodes, not only of the two that it concerns.

**Tests.** `ScanTest.FailsIfASlotMovesBetweenTwoOtherNodes` and `DoesNotEndWhileASlotIsBeingHandedOver`.

**Since 0.4.0.** With [forwarding](../../decisions/frontend/resp-forwarding.md), a scan covers the cluster and the tag is deleted: `test_scans_of_one_node_after_another_miss_no_moved_slot`.
