# A client with an old map scanned only two of three nodes

**Found by** an independent model tester of the operator's tools.

**Symptom.** A redis-py client connected while one node was restarting. On the settled cluster, each of its scans returned 2,004 of
3,000 keys, with no error.

**Cause.** `CLUSTER SLOTS` cannot name a node that leads no slot, and `SCAN` never redirects. Nothing told the client that the
leaderships had returned.

**Fix.** `SCAN 0` replies `CLUSTERDOWN` once, if a node has begun to lead slots since the connection opened or last read the map.
redis-py then reloads its map and repeats the command. Failing after any change of a leader was rejected: a client with the right
nodes misses nothing, and leader balancing would make such errors frequent.

**What remains.** A client that keeps an old map and replaces all its connections is not recognized.

**Cost.** After a restart or an added node, a client that does not retry `CLUSTERDOWN` sees one error per old connection that scans.

**Test.** `ScanTest.FailsOnceIfTheClientMayNotKnowALeader`.
