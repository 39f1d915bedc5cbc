# Nodes forward RESP commands, and clients see one shard

## Problem

Stock clients reordered their commands, and their scans missed keys, whenever a slot changed its leader. With unawaited `SET`, `GET` and `DEL`
during moves, all seven tried configurations of ioredis, node-redis and valkey-glide had wrong sequences. The nodes tried to prevent that with
[fences](../../bugs/frontend/commands-overtake-a-refused-command.md): after a redirect they refused a slot's later commands, until fingerprints and
pauses suggested that the client had begun its retry. That could not be complete, since a client can send a command to the new leader while an
earlier one is on its way to the old one. It also made a slot's leader answer `MOVED` to 3 of 6 new pipelines, which Jedis passes to its callers.

Order breaks whenever a client changes a slot's connection with commands in flight. So the client's map must not change.

## Options

A prototype in Python, in front of real nodes, gave:

| Front end | Wrong sequences | Incomplete scans |
|---|---|---|
| Redirects with fences | 206 of 310,766 | 2 of 27 |
| Forwarding, with the true map | 5 of 214,017, with periodic reloads of the map | |
| Forwarding, with one shard | 0 of 237,244, and 0 of 62,151 while leaders were killed | 0 of 47 |

One shard is the default. `resp_topology = "leaders"` keeps plain redirects, without fences, for clients that need no order.
[An earlier prototype](forwarding.md) had judged forwarding only by its speed.

## What carries a command

| Option | For | Against |
|---|---|---|
| The native client's core, on the serving loop | It has routing, request IDs and leaderless reads. | The batch protocol has no atomic `MSET` or `MGET`, no previous value and no count of a `DEL`. The core retries each item by itself, and accepts a value of any size. It would need a client's password and certificate. |
| Messages of the peer transport | No new connections | They are unordered, lossy and at most 3 MiB. A client's load would delay replication. |
| A connection per client and leader | TCP gives order and backpressure. | 3,000 clients times 200 leaders on each node |
| **Shared connections to the peer port, with a session of their own** | The peer secret and mutual TLS apply. The leader's side is an ordinary `Connection`, with its flow control. | Two more sockets per core and node in each direction while they are in use |

Only the last was built. It has no leaderless reads, so a forwarded read waits for a failover, as a redirected one did. A node that cannot reach
a leader's peer port does not try another path.

A command travels in parsed form. Its RESP text would have to be kept for every direct write, in case that is refused. A node also forwards
to itself: the router then has one kind of attempt, and `SCAN`, `DBSIZE` and a slot that has just arrived need no second path.

## Order

`command_router.h` has the rules. One command at a time per slot would have been simplest, but limits a pipeline with one hash tag to one
write per commit. A run of writes needs one more rule. If `SETNX` fails without a log entry, its successor `DEL` commits and the replies are lost,
the retry of `SETNX` succeeds. So the failure of a write with a successor is logged. Marking it as a retry would do that too, but a retry's timestamp is
accepted from a clock that is years ahead.

The log has the status of a request, but not its count or previous value. A deduplicated `DEL` or `GETSET` therefore gets `UNKNOWNOUTCOME`.

## Memory

The size of a reply is unknown when a read is sent, and a shared link must never wait for one client. So each read states what it has
reserved, and the leader answers a larger one with its size. A value above 64 KiB always takes two round trips. Later replies can fill the
connection's backlog meanwhile, so the first reply is admitted regardless of them.

The unit test of that spun for ever. **A wrong guess:** that new input shared the first reply's exemption. It did, and no longer does, but the cause was
another. The lookups of a stage used up the time slice, its first key then yielded before it was forwarded, and the stage began again.

With one budget, the clients of two nodes could hold all of both nodes' memory while their writes wait for memory at the other. Forwarded
requests therefore have their own budget and reserve. The cache borrows that memory while it is idle.

A leader first closed a stalled link after 400 ms, like any client. In 1 of 12 runs on an overloaded machine, that gave a `GETSET` of 1 MiB an
unknown outcome without a fault. A link now gets 2 s.

## The primary

Rendezvous hashing of the source address keeps the primary while other nodes fail. But a node that returns or joins would take its addresses back,
and valkey-glide reloads its map every minute. Listing only the asked node avoids that, but leaves a client with one seed nobody to ask after
a failure. So `CLUSTER SLOTS` asks the six highest nodes whether the address is using them (`primary_search.h`). A cluster that grows about
sixfold can push the primary out of those, and its replicas then name another one once.

The stock clients showed three more things:

| Observation | Consequence |
|---|---|
| With `read_from_replicas`, a pipeline of redis-py 4.3 sent `SET` to the primary and `GET` to a replica, which answered first. | A connection that has sent `READONLY` is shown no replicas. That first left ioredis with only its dead seed in 4 of 6 failovers, since it sends `READONLY` to any replica that it asks for the map. Its connection for that has a fixed name, and is exempt. |
| ioredis once lost its connection to a healthy primary. Probably a link remembered that the node had been down long before, and failed the search at once. | That state now lasts 1 s, and each node is asked twice. A node that reaches no candidate names none. |
| redis-py 4.3 raises `cannot pickle '_thread.lock'` in every reload once the first node of its map is dead. That used to be the leader of slot 0. | It waits for its primary, as node-redis does. |

## Cursors

A cursor had a 15-bit tag of the leader's key order, so one leader change in 32,767 went unnoticed and skipped keys. 53 bits cannot hold a
slot, a position and a process. The leader now keeps the cursors that it has issued, and restarts the slot of any other. A foreign cursor passes only if
this process holds the same one, with equal slot, 24-bit position and 15-bit nonce.

## Cost

In six runs of the release build on an idle machine, a forwarded command took this multiple of a direct one's busy time: pipelined `GET` 5.1 to 8.4,
pipelined `SET` 0.98 to 1.27, single `GET` 1.3 to 1.6, single `SET` 1.02 to 1.15. The first estimate, below, overstated the pipelines' cost.

One run of `python3 -m benchmarks metric forwarding`, with a test build, three 1-core nodes on four shared CPUs of an overloaded machine, and reads
that need confirmations. Two thirds of the commands are forwarded. Only the ratios mean anything.

| Busy us per key, all nodes | Sent to the leaders | Through one node |
|---|---|---|
| Pipelined `GET` | 0.55 | 5.6 |
| Pipelined `SET` | 8.9 | 18.4 |
| Single `GET` | 65 | 105 |
| Single `SET` | 506 | 463 |

The profile of pipelined `GET` is flat, with 46% on the receiving node. Its largest avoidable part, about 17%, is the leader's lookups: they are
not staged, so nothing prefetches them, and each is made before its confirmation and again after it. That is not optimized yet.

## What a server cannot close

When a connection breaks, the client alone knows which commands it resends, and in which order. ioredis sends new commands while older ones wait
for their retry, and the server receives the same bytes as from a client that intends that order. An isolated node has to give up its clients too,
or they would never leave it. It replies `CLUSTERDOWN` and closes the connection, so nothing on that connection follows an error that clients retry.

valkey-glide 2.6 reorders unawaited commands without any fault: 1,774 wrong sequences in 5 s against one Valkey server. The tests therefore give it batches.

A write that got `UNKNOWNOUTCOME` can still be in the network. Its 3 s timeout is checked against the send times of its link, which is an estimate.

## The resulting rules in 0.4.0

A RESP command for a slot that the node leads takes the paths above. Any other, and one that they refuse, joins its slot's queue in the
connection's `CommandRouter`, whose header has the rules that keep the order.

1. The router reserves memory for the reply, and sends the queue's first reads, or its first writes, as one *run*.
2. The core's `ForwardingLink` to the leader gives each write a request ID. Reads and writes have separate links.
3. The leader's `ForwardedSession` executes the run in order. It refuses at once what an unavailable slot would hold, and a
   reply that exceeds its reservation, so no client blocks a link.
4. The router retries what was refused, with the same request ID if a write may have taken effect. Then it sends the next run.

`RemoteFetch` first tries a faster way for 8 or more pipelined `GET`s, and for the keys of a `MultiRead` (`MGET` across slots, `GETROWS`). It sends
one native frame per leader, and hedges by the client's `HedgePolicy`. Keys that it does not get take the steps above.

`SCAN`, `DBSIZE` and `CLUSTER SLOTS` visit other nodes over the same links. Forwarding has the format.
