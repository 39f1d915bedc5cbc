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
