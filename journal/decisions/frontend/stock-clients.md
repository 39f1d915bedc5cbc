# What stock clients are told

## Topology

`CLUSTER SLOTS` listed the leader and the followers of each range, so every node was both a primary and a replica. An
[ordering trick](scan.md) had repaired redis-py's scan, and we took that for the whole problem. But each client resolves
the contradiction in its own way: valkey-glide's cluster scan returned 101 of 300 keys without an error, and ioredis with
`scaleReads: "slave"` failed every `GET`.

| Option | Verdict |
|---|---|
| More ordering tricks | No order satisfies both a client that keeps a node's first role and one that keeps its last. |
| One virtual replica, with its own ID and port, for each pair of leader and follower | Not built. A Redis replica has all slots of its primary, so 200 nodes would need thousands of virtual shards and ports. |
| **Leaders only** | Chosen. It is exactly a Valkey cluster without replicas, and it deletes the trick. Stock clients lose follower reads, which most of them could not use. |

The same programs ran against a three-node Valkey 9.1 cluster and against slotkv: 300 keys, read singly, in a pipeline and
by a scan, in each client's default and replica modes.

| Cases | Release 0.2.0 | Leaders only |
|---|---|---|
| 14 of redis-py, ioredis, node-redis and valkey-glide | 9 fail | All pass |
| 6 of redis-rb, phpredis, Predis and redisc | Pass | Pass |

Four more cases fail on Valkey itself, and were not run against slotkv. go-redis 5 cannot parse the `CLUSTER SLOTS` of
Valkey in either mode. In their replica modes, redis-rb scans no node and phpredis hangs. valkey-py was not available
from Debian 12 or conda-forge, and no Java client was checked.

## Transactions

`MULTI` was an unknown command, so the commands that a client had pipelined behind it ran, and the client reported an
error. The first idea was to keep the error for `MULTI` and refuse what follows. But a client that waits for the reply
to `MULTI` gives up at that error and sends no `EXEC`, so its pooled connection would refuse everything from then on.
`MULTI` therefore succeeds, and each later command fails as one that Redis could not queue.

A search for other failures with an effect found one: `HELLO 3 AUTH user password SETNAME "a b"` authenticated before it
checked the name. Commands on keys and batch frames are validated whole before they start.
