# Reads on a machine whose clock stops

[Joint pauses](joint-pauses.md) has since replaced the clock IDs and the assumption about clients that this file describes.

## The problem

A leader read under a lease by its own `CLOCK_BOOTTIME`, which a hypervisor can stop together with every other guest clock.
To see it on real processes, I stopped a leader, wrote to its successor, sent it a `GET`, and resumed it with a preloaded
`clock_gettime` that hid the pause. Release 0.2.0 returned the old value in 3 of 3 runs, and so does `lease` today.
`client_clock` answered `MOVED` in 3 of 3.

## The client's clock

The first design was to remember the offset between the two clocks at a connection's first, confirmed read, and to treat
leases as expired once the node's clock falls behind it. I rejected it on paper:

- A node whose clock runs 100 ppm fast gains 0.36 s per hour on a connection, which hides a pause of that length.
- An offset that is renewed, with a tolerance for jitter, forgives any number of pauses below the tolerance.

The design that works assumes only that the node's clock never runs too fast or backwards. Let an earlier request, the
*anchor*, have the send time c0 and the arrival time n0. It was sent before it arrived. A heartbeat at h > n0 was therefore
sent at least h - n0 after c0, with or without pauses. A read with the send time c began at most c - c0 after c0. So the
heartbeat's lease covers the read if h > n0 and n0 + (c - c0) 10/9 < h + lease. Without an anchor, the read is its own, and the rule
becomes h > arrival, which is a confirmation. The anchor is 400 to 800 ms old on a busy connection.

| Case | Result |
|---|---|
| A delayed or buffered read | Safe. Only the time at which it began matters. |
| A delayed first request or anchor | Safe. A later n0 makes the rule stricter. |
| Drift on a long connection | Safe. The factor 10/9 covers it, and the anchor moves. |
| Many short pauses | Safe. There is no tolerance, and a new anchor needs a newer heartbeat. |
| Another client's write | Safe. The bound is on real time, not on one client's history. |
| A follower's grant | The same rule, with the renewal as the heartbeat. A leader whose clock stops only waits longer. |
| A client that is paused with the node | **Broken.** A client with the node's boot ID now sends no time. Two guests on one suspended host remain an assumption. |
| Lease handover | **Broken.** The old leader computes the remaining lease on its own clock. See below. |
| Scans | Use the same check. |
| Failed conditions | Decided on the owner core, without the request's time. They are committed to the log, as `confirm` already did. |

A successor that is a voter is safe with any passed lease, since another leader needs its answer or the old leader's. My first
fix withheld the lease from other successors. But a migration makes a learner the leader directly, so that would have held reads
in every migration. Such a successor now also needs the remaining support from another voter's seal reply.

## Confirmation between cores

In 0.2.0, `confirm` went through both control threads, at most once per 100 us, and the reads polled for the result. Now the
core asks a voter's core for its node's map version, and the connection's input waits in its buffer, with no state per key.

Three 1-core nodes on loopback, cached 512-byte rows, closed loop, k lookups/s (median latency in us). Other work shared the
machine, so differences below about 25% mean nothing. Each cell has three alternated runs at a load average of 19 to 49.

| Load | 0.2.0 `lease` | 0.2.0 `confirm` | `lease` | `client_clock` |
|---|---|---|---|---|
| Native, 1 key | 29, 39, 31 (22) | 4, 1, 5 (211) | 30, 13, 37 (24) | 35, 43, 44 (22) |
| Native, 100 keys | 5172, 6153, 5068 | 1047, 1454, 1371 | 4397, 1806, 4963 | 5470, 6245, 5634 |
| RESP, 1 key | 46, 37, 28 (21) | 4, 1, 4 (157) | 39, 20, 35 (21) | 15, 20, 21 (47) |
| RESP, 1 key, 64 in flight | 201, 267, 195 | 143, 116, 107 | 169, 147, 199 | 105, 128, 115 |
| RESP, 100 pipelined keys, 32 in flight | 3302, 3164, 3861 | 1492, 1552, 1785 | 2975, 4338, 3875 | 2424, 2974, 2296 |

With `confirm`, native reads use confirmations alone. At a load average above 100, batches of 100 then had a median of
2,131 k/s (1,436 to 2,882 in five runs), against 3,638 (2,034 to 4,820) with the client's clock.

A profile of saturated RESP showed 41 to 46% in `send`, and some idle polling. I guessed that a core that sends a burst of
replies delays its neighbor's confirmation. Neither remedy gave a gain that repeated, so neither is kept. The figures are medians of 6
and of 9 runs at a load average above 100; they deserve a repeat on an idle machine.

| Variant | 64 single keys | Pipelined |
|---|---|---|
| As built | 52, 53 | 955, 1230 |
| One request in flight per voter | 42, 43 | 996, 919 |
| Four connections resumed per iteration | 59, 42 | 1078, 933 |
| Both | 59, 46 | 1265, 1148 |

Untried: a connection only for confirmations that the loop treats as urgent, and keeping the parsed keys across the stall.

## No exception for loopback

At first `auto` selected `lease` if `peer_advertise` was a loopback address, on the argument that such nodes share one clock. A rerun
of the reproduction that an independent model tester of clocks had written still returned overwritten values with default settings. It
stops the clocks of one process on loopback, as a checkpoint and restore of a container does. A loopback address can also be
a tunnel or a proxy to another machine. The address proves nothing, so `auto` now depends only on the hypervisor.

**Cost.** RESP reads of a local cluster in a virtual machine move from the `lease` column to the `client_clock` column, as those of a
fleet did before. Native reads do not change. The published RESP figures were measured in `lease` mode.

A native client on the node's own machine still counts as a second clock if `peer_advertise` is on loopback. Otherwise no local cluster
could show or test reads under a lease. With tunnels and a client beside the node, that needs `confirm`.

**Test.** `test_resp_reads_on_loopback[auto]` fails without the change in a virtual machine.

## Simulation

The fault `frozen_clock` pauses a machine and its clocks once or 20 times, half of the time while it is isolated. 4,000 seeds with
2,329 such faults pass. The first failing seed was 31 for `trust_frozen_clock` (0.2.0's rule), 542 for `ignore_client_clock` and 3 for
`confirm_before_map_applied`.

## Waking held reads

Every core retried all held reads each millisecond, which took 18% of the profile in a cold restart of 200 nodes. A core with waiters
now sets its bit in a mask, and the owner that changes a route or a grant sends it one task. Ten reads that are held for 2 s cost
fewer than 100 simulator events. Reads that wait for contention, an expired key's delete or a repair still use a timer.
