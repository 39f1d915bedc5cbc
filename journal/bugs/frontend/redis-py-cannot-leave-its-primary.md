# Two kinds of redis-py cluster client never failed over

**Found by** an independent model tester who followed public reports about other stores.

**Symptom.** Once its primary had stopped, redis-py 7's asyncio client raised `IndexError` for every command. A client with replica reads
could not connect at all.

**Cause.** The asyncio client keeps the first role that it has seen for an address, so it had no primary after a replica was promoted. The
other client was shown no replicas, so that its reads could not overtake its writes, and it replaces its seeds by the nodes that it is
shown.

**Fix.** A connection whose library name begins with `redis-py` is never shown the two nodes that rank highest for its address as replicas.
One of them is the primary while at most one node is down. With replica reads, the replicas are listed for an empty range of slots: the
client asks them for the map, and reads from none.

**A regression of the first fix.** It listed only replicas that were up. An independent model tester of the fix created a client while the
one such node of three was down, and that client knew only its primary for good. That node is now listed anyway.

**Rejected.** Several primaries, even without slots. redis-py asks each for `SCAN` and `DBSIZE`, and would return every key several times.

Two replicas in a cluster of three were rejected too, although 0.4.0 documented two. The second is the node that one failure promotes, which is the bug above, and the synchronous
client has the same library name. It would serve only once the primary and the listed replica are both down, when three nodes serve nothing.

**Still open.** The asyncio client fails if both of those nodes are down in a cluster of four or fewer, or if the cluster shrinks so that a
listed replica ranks second.

**Test.** `tests/clients/test_redis_py_failover.py`.
