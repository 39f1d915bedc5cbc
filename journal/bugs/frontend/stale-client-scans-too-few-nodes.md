# A client with an old map scanned only two of three nodes

**Found by** an independent model tester of the operator's tools.

**Symptom.** A redis-py client connected while one node was restarting. On the settled cluster, each of its scans returned 2,004 of
3,000 keys, with no error.

**Cause.** `CLUSTER SLOTS` cannot name a node that leads no slot, and `SCAN` never redirects. Nothing told the client that the
leaderships had returned.

**Fix.** A connection remembers how many nodes led slots when it began or last read the map. If more do now, `SCAN 0` replies
`CLUSTERDOWN` once, and redis-py reloads its map and repeats the command.

**Failed attempt.** The first fix refused every connection that was older than the change. Another tester showed that redis-py 7 keeps
its connections and retries only three times, so a client with a correct map failed on six nodes or more. Counting only
the connections that had read a map missed redis-py 4.3, which reads it on a temporary one.

**What remains.** ioredis reads the map on a connection of its own, so the node cannot tell what it knows. Such a client must call
`refreshSlotsCache()` before a scan.

**Cost.** One error on each connection that scans and began while a node was down, or before one was added.

**Test.** `ScanTest.FailsOnceIfTheClientHasReadAMapThatLacksALeader`.

**Since 0.4.0.** With [forwarding](../../decisions/frontend/resp-forwarding.md), a scan covers the cluster and this check is deleted: `test_cursor_misses_no_key_while_its_slot_moves_also_to_a_new_node`.
