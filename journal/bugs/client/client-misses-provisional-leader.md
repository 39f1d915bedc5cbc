# A native client could not find a provisional leader

**Found by** an independent model tester of [the provisional activation](../replication/etcd-outage-during-reconfiguration.md).

**How it showed.** A node got SIGTERM, and etcd stopped before the handover was activated. After the node's exit, puts timed out until etcd returned, although the
successor served. Once the nodes named the successor in their tables, the tester's script passed, because its client loaded its table late. A client that had
loaded the table in the first second of the pending configuration still failed.

**Cause.** A node names the pending leader after 1 s without a new map, under the same map version. The client asked only for newer versions, and only the old leader would have redirected it.

| Option | Why not |
|---|---|
| Give that table the next version | The client would then ignore the real map of that version, which may name another leader |
| Send the write to a follower for its redirect | A client without follower reads does not know them, and each such attempt is one more whose outcome can be unknown |

**Fix.** 1.5 s after an item first waits for a failed connection, the client asks for a table of its own version too, and installs it. Each installation starts the
delay again. An ordinary failover installs a newer table before that. A wrong table costs only time, since each node checks its own route.

**Cost.** While a leader is unreachable and not replaced, each I/O thread with requests for it loads one routing table every 1.5 s.

**Test.** `CoreTest.ReloadsItsRoutingTableWhileALeaderIsUnreachable`, with timeouts of 20 ms and 10 s. The tester's script, changed to load the table early, fails without the fix and passes with it.
