# Open: after a crash, ioredis runs a `SET` after the later `DEL`

**Found by** an independent model tester of the Redis protocol.

**Symptom.** ioredis sent `SET`, and up to 150 ms later `DEL`, without waiting. Its primary was stopped four times and killed four times. 63
and 103 of about 200,000 keys survived their `DEL`.

**Cause.** ioredis retries the commands of a broken connection after 100 ms, and meanwhile sends new ones to another node.

**Failed attempt.** A stopping node kept forwarding writes, and closed each connection once nothing was in flight. Six stops then left 180
of 483,400 keys, against none with the present rule, which leaves new writes unanswered. The client's next commands were already on their
way at each close, and only they were delayed.

**Why a crash cannot be closed.** A `SET` that the dead node had not forwarded has left no trace. The other nodes receive `DEL` and then
`SET` on one new connection, exactly as from a client that intends this order. They could only refuse every second write of a key for some
time after any node's failure.

**The evidence, checked again.** The survivors know that a node has failed, that the connection is new, and its library. All three are
equal for a client that sends `DEL` and then `SET` after the same failure, and the dead node's memory, which alone differs, is lost. The
first client's `SET` must not run last, and the second's must, so only an error is right for both. That error would hit every key that an
ioredis client uses twice after a failure, reads included, for as long as a retry can be delayed. The client's options set that time, and
the node does not see them. So a bounded refusal only narrows the bug, and turns each failover into errors for clients that do await their
writes. It was not built. valkey-glide reorders concurrent commands before it sends them, so no server ever sees their order.

**Test.** `bug_ioredis_reorders_after_restart` is expected to fail. A client keeps the order if it awaits a key's write before the next, or turns its retries off.

## A second review

Another model developer checked that argument against the client's source, and ran the script's load, with four kills per run:

| Keys that survived their `DEL` | ioredis 5.11 | ioredis 6.2 |
|---|---|---|
| Valkey 9, three primaries with a replica each | 384 of 535,075 | 381 of 537,710 |
| slotkv | 14 to 29 of about 170,000, in four runs | 0 of 201,313, and 0 of 175,340 |

ioredis 6.2 queues new commands behind the resends while it has no primary, so with one shard it keeps its order.

**The argument has a gap.** The two commands do not arrive alike. The `DEL` comes on a replica's connection, after `READONLY`, and the resent `SET` only once
the client has reloaded its map. A write after `READONLY` therefore shows that the client has lost its primary.

**Failed attempt.** A build refused those writes with `CLUSTERDOWN`, which ioredis retries after the resends. The script then passed three runs, but only because all
of its tasks soon wait for a refused command. With a new key every millisecond, whatever the replies:

| Build | Surviving keys per run |
|---|---|
| Unchanged | 29, 37 and 47 of about 12,500 |
| With the refusal | 1, 1, 2 and 3 of about 19,500 |

A refusal that is in flight when the new map arrives waits 100 ms, and newer commands pass it. Any retried refusal has such a last command. That narrows the bug for a
busy client, but adds it for one that was idle at the failure, which now keeps its order. A standalone client with `readOnly: true` could not write at all. It was removed.

With `UNAVAILABLE`, which ioredis does not retry, no key survived in three runs of the script. But a client that was idle at the failure then never reloads its map, and
every write fails for good. Neither refusal orders a `GET`, which a client that prefers replicas sends on the same connection by right.
