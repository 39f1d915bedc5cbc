# Costs that grew with the cluster

[docs/performance.md](../../../docs/performance.md) has the resulting figures.

## Idle CPU

An idle node of 200 used 2.66% of a core, 2.64 of it in the control loop, which woke 386 times per
second. In a profile, waking and sleeping took more than sending. Each peer's heartbeat arrived at
its own time.

| Option | Verdict |
|---|---|
| No heartbeats between two followers | Not built. It saves about a third, but a broken link between them would show only during a failover. |
| Let the control loop sleep for some milliseconds at least | Not built. It delays failover and confirmed reads. |
| Start every round at a multiple of 100 ms on the wall clock | Chosen: 1.38% on the same machine, one run each. |

That run also had the changes below. They save nothing while idle, except that two control loops that
dialed each other at once now share one connection. Unsynchronized clocks lose the saving and nothing else.

## Spreading a map

The controller sent every version to every node. Heartbeats alone would spread it, but with aligned
rounds each hop takes 100 ms, and a client asks a random node for its routes. A tree with a fan-out of
16 reaches 272 nodes in two hops. Its shape depends on node IDs and not on the controller, so its
connections survive a takeover.

## Connections

Every node that reported a failure or a load kept its connection to that controller for ever. A
connection between control loops now closes after 30 to 40 s without traffic. Those of serving loops
stay, since the next write would pay for a handshake.

A connection per pair of cores looked like 64 x 64 per peer. It is not: a slot's partition is the slot
modulo the partition count, so with equal nodes core i talks only to core i. In any case a replica needs
at most two connections, and a node of a larger cluster has fewer replicas. Nothing was changed.

## Storing the map

Each version cost every node a file creation, two `fsync` calls and a rename, on the loop that sends
heartbeats. A slow disk therefore looked like a dead node. Saving only the versions that concern a node
was rejected, since more nodes would restart with an old map and miss a rolled-back etcd. A save is now
one asynchronous direct write to one of two regions.

I expected this to explain the outliers of the long fault runs. It did not; see
[fault-harness.md](../tooling/fault-harness.md).

## Fragmentation

Slots that are promoted at different times keep different epochs. Once more than 256 ranges differ from
their neighbor in nothing else, the controller reconfigures 512 slots per second with unchanged voters.
Merging at once was rejected: a cluster that had just settled would hold writes again for a few bytes.

## Placement time

Checking every donor for every receiver was quadratic. Only nodes beyond the tolerance can give to a
receiver within it, and there are few. With that, the first placement of 1,000 nodes took 68 ms, against
96 ms earlier on a differently loaded machine. It is within one heartbeat interval, so it stays on the
control loop. A repair also built its planner at every step while any node was past the repair delay; it
now returns if that node has no replica left.

## Clients

A 64 MiB node accepted 1,152 clients, because connections could take half of a 2.25 MiB budget. Nodes
below about 400 MiB now reserve up to 2.9 MiB more, unless `max_connections` is lower.

The reserve was first taken from the store, on the assumption that only the cache would shrink. But the
index has the same memory. The main job no longer fitted its 128 MiB nodes, and a 64 MiB node that release
0.1.0 had filled did not start. The reserve now comes from the allowance for the process itself, which is 24 MiB
with 2 cores, of which mapped files take 15.5. One run each, with 64 MiB, 2 cores and 24-byte values:

| Reserve | Keys accepted | Clients |
|---|---|---|
| None (0.1.0) | 282,006 | 1,152 |
| From the store | 165,685 | 4,096 |
| From the process's allowance | 277,751 | 4,096 |

With a nearly full index, 3,400 clients and eight writers of 1 MiB values, the peak resident memory was 56 MiB.
The larger reserve for TLS connections still comes partly from the store.

With 3,400 real clients against 200 named machines, nearly every batch timed out, and each node had only
2,000 connections. Each connection kept the event descriptor of its host lookup, so a process with 85
clients needed 34,000 descriptors and had 20,000. After the fix, no request failed.

## What remains

- The controller receives one load report per second from each node that has traffic.
- Each start of a node is one compare-and-swap, so a cold restart is linear in the nodes. Registering
  through the controller would batch them, but a cold cluster has no controller.
- A cold restart of 200 nodes under clients often stalls on one 8-vCPU machine. I guessed that registration
  retries overload etcd, and spread them over 20 ms per node of the cluster. None of six runs was then healthy after
  70 s, against one of six after 50 s before, and the simulated start of 200 nodes took 6.0 s instead of 1.6 s. The
  change was dropped. The clients' map requests compete for the same processors, and were not profiled.
  Reading the code gave three candidates for a feedback loop, none measured. An etcd call times out after a fixed 250 ms
  plus 1 us per byte, and registration then retries after 200 ms without backoff, so a slow etcd does work whose
  results nobody awaits; spreading retries would not help if single calls exceed the timeout. A node is marked down
  after 600 ms of silence, but rejoins only after hearing all peers continuously for up to 3.2 s, and each change
  reconfigures its slots. A controller without an etcd reply for 1 s gives up its role, and the takeovers add commits.
  Count etcd timeouts, state changes and takeovers in a stalled run first. A client refreshes its map about once per 50 ms at most.
- The first run with expiring keys on separate machines failed the checker on one key. A second, on 12
  machines, did too. In it, both late reads came from the client that reads from followers, 9 ms or more after the
  recorder's deadline, and the servers' clocks differed by up to 60 ms. A follower judges expiry by its
  own clock, and the recorder allows 3 ms. With follower reads off, 540,734 operations on the same machines
  had no violation. The first run's history was not kept, so its cause is inferred.
