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
