# Refuse the resend of a RESP write

## Problem

A stock client resends a write whose reply it has missed, and the write then overwrites a newer put or revives a deleted key. In a
prototype, 9 of 14 combinations of client and fault did so. A node's own eviction of a stalled connection [triggered it](../../bugs/frontend/eviction-causes-a-resend.md) without any fault.

An [earlier entry](../../bugs/frontend/stock-clients-resend-applied-writes.md) called this unfixable, since a resend has the bytes of a
new write. That argument missed two things. An error is never a wrong answer, and clients do not retry `UNKNOWNOUTCOME`. And a resend
needs a lost reply, which TCP mostly shows.

## Options

| Option | Result |
|---|---|
| Refuse every equal write of another connection for a while | Fails a pool that sets and deletes one key. |
| Replay the first outcome | Drops a new write, and acknowledges it. |
| A table on the receiving node | Is gone with that node, the commonest cause of a resend. |
| Keep every write for 60 s with the request IDs, and ask only on a match (the prototype: 0 of 14 revived) | 6 M writes at 100,000 per second, and after a node's death all of them are in doubt. |
| Forget a write once TCP acknowledges its reply | The reply can lie unread until the client's timeout. The planted bug `forget_unread_reply` shows it. |
| Let the receiving node resolve a match and resubmit | Cancels and replays the rest of the pipeline at each match. |
| Hold the write in the slot's queue | Native writes would wait up to 1.5 s behind it. |
| **Log an origin, poll for deliveries, and park per connection** | Chosen. [docs/commands.md](../../../docs/commands.md#resent-writes) describes it. |

For a restart of all nodes, the origins in the log are not enough, because recovery reads only the newest segments. A file of its own would
need space on full disks, and a Bloom filter in the manifest saturates under load. So the log repeats the unsettled origins before it
drops a segment from the replay window, in at most 1/16 of a segment. It also records settlements, or a restart would put every
recent write in doubt.

## Waiting without deadlock or delay

**Deadlock.** Replies are in order. If one connection pipelines X and Y, and another Y and X, each can wait for a reply that is queued behind
the other's parked write. A write therefore awaits only writes that have provably started earlier, which is acyclic. Across nodes, each
report bounds the offset of the clocks. Forwarding brought the deadlock back, because it answered a run of writes only as a whole: the
contended workload got 10 to 289 refusals in 3 of 5 runs. It now answers a run's finished prefix at once.

**Delayed acknowledgements.** A reply to a pooled connection that then stays idle is acknowledged after 40 ms. Linux acknowledges two small
segments as soon as the application reads them. Of 300 replies on loopback, checked after 2 ms:

| Send | Unacknowledged | Read in two parts |
|---|---|---|
| One segment | 297 | 0 |
| The last byte separately | 0 | 279 |
| The same, the first part with `MSG_MORE` and `MSG_EOR` (chosen) | 0 | 0 |

It doubles the sends, so only a connection that has made a write wait gets it, for 10 s.

**One at a time: a wrong first design.** Every write at first awaited every earlier equal one. `GETSET` of two values on 50 connections
then ran at 930 per second, took 780 us of CPU each, and ended with a refusal, although the tests with Python threads had passed. Now a
write awaits only those that were appended before it arrived, and whatever their connections started over 100 ms before it. With a report
about every parked connection in each round, that load runs at 7,200 per second.

## Cost

CPU time of all three nodes per write, in us: `valkey-benchmark` with 50 connections to the leader, test build, one core and 512 MiB per node,
on four CPUs of a saturated machine. Three alternating runs of release 0.3.0 and of the guard, before forwarding was added.

| Load | Without | With |
|---|---|---|
| Distinct `SET`s, pipelines of 16 | 8.4, 8.6, 8.8 | 14.0, 14.3, 15.5 |
| Distinct `SET`s | 35.8, 37.7, 44.4 | 46.4, 48.5, 48.9 |
| One `SET`, which is no longer absorbed | 27.7, 32.4, 34.5 | 43.4, 45.2, 47.0 |
| `GETSET` of two values | 37.1, 37.4, 41.7 | 89.9, 91.3, 93.2 |

In the first, cache misses of the B-tree and the hash table take about a quarter of the time. Prefetching them per batch was not tried. A
native write has no origin, and pays only the tests for one.

## A bug that the simulator found

The log writer bounded its queue of origin frames by dropping new ones. After a copy and a restart of all nodes, 5 of 200 seeds applied a
write twice. It now drops only settlements.

## Four that an independent model tester found

Three let a late attempt run after its resend. `tests/fault/test_late_attempts.py` has them.

| Trigger | Cause | Fix |
|---|---|---|
| A link to the leader is cut, and 8,000 other writes follow the resend. | The resend was forgotten, and only a write whose client had hung up at its start was checked for that. | Any write that is over 100 ms old is. |
| The third attempt is refused while the second waits at a paused node. | A refusal left no trace among the recent writes. | It does. |
| A pipeline of 5 MB waits at a paused node. | Its FIN was queued behind the data, and 251 writes ran before the first reply drew a reset. | After a pause, a connection with more input than one read counts as hung up until a reply is acknowledged. |

The fourth refused 74% of 1.4 M writes without a fault. A core remembered where a connection had moved in the same bounded queue as the
lost connections, so after a few hundred moves an open connection counted as lost. That pointer now lasts until the connection ends.

Two more followed. A closed socket retransmits one segment over a healed link, and its FIN only after the acknowledgement; I had assumed
that they arrive together. Each query now sends that acknowledgement, and such a write waits 20 ms. A FIN behind more data than
the socket holds still stayed hidden. A [probe](late-pipeline-probe.md) closed that, and replaced the pause rule.

## What cannot be closed

Each case has two executions that give the nodes the same input. In one the second write is new, there is no fault, and it must succeed. In
the other it is a resend.

| Resend | The execution without a fault |
|---|---|
| A proxy has read the reply and lost it. | The proxy has passed the reply on. |
| The reply was acknowledged, the client gives up, and its reset is lost. | The client has read the reply, and its connection is idle. |
| It has another source address. | Another host sends the same write. Matching all addresses would let any host's write use up the one error. |
| The first attempt is delayed in the network, and arrives without the FIN behind it. | A live client sends that write now. This was a wrong argument: the reply's first byte is a [probe](late-pipeline-probe.md). |
| A new equal write precedes it. | The two swap roles, and the second must be let through after one error. The writes that take effect are still no more than the calls. |

Two more follow from bounded resources. A client may resend after any time, or resend an answered pipeline of any length, and no bounded
table remembers either. And if equal writes that start within 100 ms of each other, on connections that look alive, had to await each
other, their rate would be one per round trip; so a resend within that time, of a write that has yet to run, is not recognized.

## The resulting rules in 0.4.0

Later changes: [pipelines](../../bugs/frontend/node-interrupts-a-pipeline.md), [proxies](../../bugs/frontend/proxy-hides-a-client-timeout.md),
[probes](../../bugs/frontend/native-write-closes-a-probed-connection.md)
and [restarts](../../bugs/frontend/restarts-summarize-every-write.md).

### What a client sees

Two writes are *equal* if they have the same arguments and come from the same IP address. Equal writes of one connection never conflict.

| Another connection has sent an equal write, and | The write |
|---|---|
| has received its replies | Runs. |
| has replies in flight | Waits for their acknowledgement, and runs. After 1.5 s without progress it is in doubt. |
| was reset, was closed without the reply, or was on a node that has stopped | Is in doubt. |

A write in doubt has no effect, and gets an error that clients do not retry:

    -UNKNOWNOUTCOME this write may repeat one whose reply was lost

The first attempt may have taken effect. Read the key, or repeat the write if that is what you want: each lost reply causes one error.
A change of leader or a restart can cause it once more. A `SET` that would change nothing gets `OK` instead, if the value is in memory.

A node cannot tell how many replies a failed client had read. So a connection's failure puts its last second or two of writes in doubt,
however long it has been idle. A client that closes every connection with a reset (`SO_LINGER` of 0) looks failed each time.

### Late first attempts

A first attempt can also arrive after its resend, from a paused node or a healed link. The guard suspects a write if an equal one has run
during more than 100 ms of silence of its connection, or if it has forgotten a write of that time from another connection of its address.

| The suspected write | Result |
|---|---|
| Its client has closed the connection | It is in doubt. |
| It took over 1 s from its node to the leader, and an equal write has run meanwhile | It is in doubt. |
| Any other, since the close may be queued behind any amount of input | It runs once the client's host acknowledges a new byte of output. A closed socket answers with a reset. |

If no other reply is due, that byte is the first of the write's own successful reply, such as the `+` of `+OK`. Should a fault strike or the disk fill
in that round trip, the node closes the connection, as if it had crashed. A competing write can change the reply type of `SET NX`, `XX` or `IFEQ`,
and in RESP3 of a previous value. Other RESP writes of that key therefore wait for the probe, for up to 0.5 s; a native write or an expiry closes the connection.
Such a write is not probed while more input follows it and its connection has written in the second before. It is in doubt if that lasts 1.5 s.

### Window

| Memory of the guard | A write in doubt is remembered for |
|---|---|
| Under three quarters full | 20 minutes |
| Fuller | 60 s |

The time runs on monotonic clocks, and starts again after a restart or a copy. The guard has 1/128 of `memory`, up to 8 MiB per core,
which holds 72 writes for each MiB of `memory`. It forgets a write once its client has closed the connection cleanly, or has sent another
command a second after the reply. From half full, it forgets a busy connection's writes as soon as the client's host acknowledges the replies.

Thousands of connections that write at once can take up to 0.75 MiB per core beyond that. Unacknowledged writes that still do not fit go into a Bloom filter. If their connection then fails, each write of that address
that matches the filter is refused for the whole 60 s, which a copy does not renew.

### Mechanism

| Part | Code | Work |
|---|---|---|
| Origin | `DeliveryTracker` | The receiving core gives each write a fingerprint, its connection and its start time. The log entry carries these 48 bytes; a native write has none. |
| Evidence | `DeliveryTracker`, `DeliveryPoller` | Replicas ask that core every 100 ms, and a leader at once for an equal write. The core answers from the kernel's state of the socket. A closing connection lingers for 10 ms, which shows the reset of a client that has left replies unread. |
| Memory | `OriginTable`, `OriginStore` | Every replica keeps the unsettled writes. Copies include them, and the log repeats them before recovery would skip their segment. |
| Decision | `ResendGuard`, `resend_rules.h` | The leader parks an equal write, with the later ones of its connection and slot, until the evidence decides. No other write waits. |

A client's host may delay an acknowledgement by 40 ms. Once a write has waited for one, the node sends that connection's replies in two
segments, which the host acknowledges as soon as the client has read them.
