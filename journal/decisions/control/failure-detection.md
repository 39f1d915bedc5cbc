# Heartbeats and failure detection

## Problem

A dead node's slots must serve again within 1.5 s, of which the 750 ms lease is unavoidable. A node
that was paused or cut off sees all of its peers as dead, and must not be believed. Partial
partitions must end in a stable map.

## Heartbeats

A request and a reply per peer and interval would be 2 x 32 x 10 sends per second. Instead, each
heartbeat echoes the peer's latest one, which halves the messages. The price is that the newest answer
is up to 200 ms old instead of 100 ms, out of 675 ms of usable lease, and that the last support for a
dead leader can be given up to 100 ms later. Confirmation rounds and new peers ask for an immediate
answer. Only this variant was built. In the simulator an idle node of 200 sends 12.8 KB/s.

Silence is measured from the send time of the last answered heartbeat, as the lease is. A failure of
either direction therefore looks the same from both ends of a link.

## Who is marked down

Options that were rejected on paper, each for a counterexample:

| Rule | Counterexample |
|---|---|
| Mark the node with the most broken links | The first node to report the loss of a rack has the most. |
| Mark any node with two reporters | Two nodes that can send but not receive report everyone else. |
| Mark a node up when anyone hears it | A leader that is cut off only from its followers flaps. |
| A standby takes over when it cannot hear the controller | With one broken link, the two ends take the role from each other. |

The rules that remain:

- A node that hears nobody reports nobody. One that hears a minority waits 1.5 s longer. Silence during
  its own pause does not count.
- The controller marks the node with the most reporters, discards that node's reports, and repeats.
  A single reporter needs 1 s.
- A down node asks to rejoin once it reaches all of its peers, with a delay that doubles when it flaps.
- No node takes over while a peer still hears the controller; that peer relays its reports instead.

In the first plan, only the standbys replace the controller. Here any node
that has something to report watches it, because consecutive node IDs often share a rack.

## Results

The 13 scenarios of `FailoverTest` passed with 3, 5 and 12 nodes and 200 seeds each.

Real processes: 3 nodes of 2 cores, 3 etcd members, no client load, on a 32-core machine with a load
average of 20 to 29, so the figures are noisy. Time from SIGKILL until a write to each of about 20 of
the node's keys had succeeded, over two runs:

| Killed | Trials | Range |
|---|---|---|
| A node | 6 | 789-930 ms |
| The controller | 6 | 782-940 ms |
| The controller and the etcd leader | 8 | 818-1,243 ms |

200 real nodes on that machine were healthy 8.3 s after `local start`, with no node marked down. One
idle node then used 2.2% of a core over 5 s, mostly in its control loop. That is above the 2% target;
[aligning the heartbeats](control-plane-scaling.md) later halved it.

## Slow disks

On 12 machines, one disk was limited to 10 operations per second for 20 s. Nearly every operation finished within
the 2 s after which a disk counts as stuck, so the node kept its slots, and their writes queued for up to 16.6 s.

Lowering the 2 s was rejected: a node would silence itself also when all disks are slow, as on a shared one, and
then nothing serves. Instead a node reports operations above 400 ms, and the controller marks it down after three
such reports in a row if each of its slots has two other voters that are up and not slow. An idle disk looks
healthy, so the node is kept down for 10 s, doubling. The same limit on 47 machines then delayed a request by
2.3 s at most. That run had about the same load per node, but it is another cluster.

[Suspension](suspension.md) later replaced this policy.

## The resulting rules in 0.4.0

### Control plane

Every node runs a `control::Agent`. One of them also has the *controller* role, which another takes
when its heartbeats stop. The map changes only by compare-and-swap in etcd, so two controllers at
once are harmless.

| Step | Code |
|---|---|
| A node suspects a peer 75 ms after a refused connection, or after 600 ms without an answer (350 ms if it was calm). It waits up to 1.5 s longer while its own timers run late, or that peer reconfigures 512 or more slots. A node with a stuck core or disk stops answering. | `PeerLiveness`, `server::HealthMonitor` |
| The controller combines the reports of several nodes to decide which are down. Nodes without data cannot outvote those with data. | `FailureDetector` |
| Placement chooses each slot's *target* nodes: three neighbors on a ring that alternates racks. A rebalance, drain or repair changes only targets. | `placement.h`, `replica_ring.h` |
| The controller derives the next configurations from the targets, the node states and the leaders' reports. | `Reconciler`, `slot_rules.h` |
| Nodes report their load per slot and the state of their disks. The controller moves leaders off an overloaded node, and retargets replicas that do not fit. | `server::LoadMonitor`, `LeaderBalancer`, `SpaceBalancer` |
| The controller *suspends* a node that alone is full, delays requests far more than its peers, or cannot replicate. It is a learner until it keeps up. | `server::DelayMeter`, `DelayScores`, `ClusterActivity`, `voter_health.h`, `SuspensionPolicy` |
| It commits the next map as a delta, which spreads along a tree. Nodes also fetch missed versions from each other. | `Controller`, `map_relay.h`, `MapReplica` |
| The map takes effect once a quorum of the nodes has stored it. | `MapConfirmation`, `AckExchange` |

Clients never contact etcd. They get the leaders and followers from any node, and refresh them after a redirect.

### What happens by itself

| Event | Response |
|---|---|
| A node dies, pauses or is cut off | It is marked down within 0.1 to 0.7 s, and its slots continue with two voters. |
| A node has a stuck core or disk | It stops answering heartbeats, and is marked down within about 3 s, or 9 s for a disk without requests. It may be suspended before that. |
| One node is full, has a slow disk or trails the other voters | It is suspended until it keeps up, and its slots continue with two voters. |
| One node is overloaded | The leaders of its busy slots move to their followers. |
| Only one link fails | After another second, one of its two ends is marked down: the one without which fewer slots stop. |
| A link drops only large packets | After about 4 s its ends reconnect with packets of at most 1,280 bytes, and log `check the MTU of the path`. |
| New nodes cannot reach the others | They are marked down. Nodes without replicas never outvote those with replicas. |
| The network splits | The side that hears most of its peers marks the other side down. A slot serves within 5 s on whichever side two of its voters reach each other and etcd. |
| The node is heard again, or restarts | It is marked up after 0.2 s, or after up to 6.4 s if its links keep failing and no slot is stopped without it. It then catches up and becomes a voter. Once its cache is warm, it gets its leaderships back at 2,048 slots per second. |
| It stays down, or keeps failing before it votes again, for the repair delay (5 minutes by default) | Its replicas are rebuilt on other nodes. |
| A slot is left with one voter that has every commit | After 1.5 s another node gets a copy, without the repair delay. The slot serves once that copy is complete, or a voter has returned. |
| The node returns after its repair has begun | It keeps each replica until the slot has three voters, and gets back those that are not rebuilt yet. `rebalance` restores the rest of its share. |
| A repair finds no node with room in a third rack | It uses a second node of one rack. `status` reports those slots, and their replicas move once the third rack has such a node. If that rack has no replica left and the controller has changed, run `rebalance`. |
| SIGTERM | The node hands over its slots and the controller role, waiting at most 5 s. It redirects clients for another 200 ms, and exits. |
| The controller fails | One of the next two nodes by ID takes the role; if they fail too, another node does. |
| etcd is unavailable or full | Slots keep serving, also in the middle of a planned change. None can fail over, and no node can start. |
| A second process starts with the ID of a running node | It is refused. |

The runbook has the procedures for rolling restarts and replacements, and Monitoring the metrics.
