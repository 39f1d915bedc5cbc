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
