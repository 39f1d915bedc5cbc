# node-redis waits for a dead node (open)

**Found by** the author of the ordering fences, who once saw node-redis 5 stall for 32 s after a leader was killed, and suspected a fence.

**Cause.** No fence is involved. node-redis 5.12 reloads its map only after `MOVED`. When a connection breaks, it queues that node's commands and
reconnects. With the node down for up to 3 s, no task of three clients waited over 6.1 s in 22 kills. With the node down for 15 s, the tasks of its slots waited for 16.4 s,
while the others were served.

**No fix in the server.** The living nodes receive only commands for their own slots, so they have no redirect to send.

**Test.** `test_node_redis_follows_a_failover`, which is expected to fail.

**Since 0.4.0.** With [forwarding](../../decisions/frontend/resp-forwarding.md), this needs the death of the client's own node, and then affects all slots.

**A control on Valkey 9.** With three primaries and a replica each, the test's client also got no reply after the failover. redis-py 4.3.4 raised `cannot pickle` there too, once
the primary of slot 0 was dead. So both defects exist on Valkey, but one shard makes them reach every slot.

Neither client sends anything to a living node after the failure, so only an earlier map could help. node-redis would need a second primary to get a `MOVED` from, and redis-py 4.3
one that precedes the real one in its map. Both would then ask that node for `SCAN` and `DBSIZE` too, and a node cannot tell those commands from a standalone client's, so every
key would count twice. That trades an outage for a wrong answer, and was not built.
