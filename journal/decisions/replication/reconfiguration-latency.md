# Lookups during a reconfiguration

## Problem

With [leaderless reads](leaderless-reads.md), a failure delays lookups for 30 to 40 ms. A second peak of up to 460 ms followed
at the reconfiguration, and its cause was unknown. `rolling_restart` and `migration` [missed their targets](migration.md) too.

## Method

A temporary patch logged each task and poll over 200 us, the time of each work class per 10 ms, held reads with their reason,
the client's redirects, retries and timer passes, and generator iterations over 500 us. Samples of `perf record -a -k CLOCK_MONOTONIC`
were matched to the long tasks by thread and time. All figures include that patch.

The machine was an 8-vCPU VM on a noisy host, with three 1-core nodes. `failover` ran at 750 k lookups/s
(`--cores-per-node 1 --size-divisor 2 --trial-seconds 0.4`). A cut-off was not measured.

## Causes in a failover

There are two peaks. One begins at 0.6 s, when all 16,384 slots get a pending configuration. The other begins at 0.8 s, when
the lost leader's slots are activated.

| Cause | Contribution in a traced fault | Fixed |
|---|---|---|
| The confirmations of leaderless reads queue behind several messages per slot. Their connection gets 20 us per turn in the commit class, beside sweeps and retried puts. | Connections stalled for a confirmation 1 to 4 times per 10 ms instead of 70. One batch finished in 70 ms. | Yes |
| A follower revokes its partner's grant when it applies an activation. The new leader holds reads until it has applied that map too, with 12 to 20% of its core. | Reads were held for about 50 ms. Their reason was not traced in that build. | Yes |
| Each activation extends a range, and `MapApplier` visited the whole range again, for 10 to 20 maps. | Not visible in the latency | Yes |
| Held reads cost more than served ones, and are refused and retried beyond 1 MiB per connection. | In the worst fault, up to 5,000 refused keys per 10 ms | It follows from the first two. |
| The kernel's `post_alloc_hook` on a node that had just been restarted. Probably the host supplies pages that the guest has never touched or has returned. The caller was not recorded. | 130 of 280 ms of the serving cores' time went to it, in the fault of 77 ms in run 5. | No |
| The client resends its waiting puts with each routing table. | 2 to 6 ms for the first table, and mostly 0.3 to 2 ms for later ones. The nodes refuse 100,000 to 600,000 puts per second. | No |
| `io_uring_enter` blocks (below). | Up to 7 ms at a time | No |

While a core has a session with granted slots, its connection to the partner and its map application now run in the read class.
The messages stay in order, so the protocol is unchanged. A separate connection for confirmations was not built: it would double
the connections between cores for 0.85 s of use.

Each cell has a kill of a node and of the controller, then a pause of each. Each version includes the ones above it. The
versions alternated, and runs 1 and 5 were profiled. Runs 9 and 10 shared the machine with five busy processes of low priority.

| Version | Run | Slowest lookup, ms | Worst p99 of 100 ms from 0.5 s on, ms |
|---|---|---|---|
| Before | 1 | 91, 120, 463, 40 | 90, 118, 415, 22 |
| | 4 | 84, 36, 45, 34 | 82, 32, 41, 11 |
| | 6 | 31, 37, 322, 36 | 26, 30, 311, 22 |
| | 9 | 44, 61, 256, 222 | 30, 23, 247, 218 |
| Only changed slots are visited | 3 | 191, 112, 41, 40 | 188, 108, 26, 31 |
| The partner's connection in the read class | 2 | 54, 68, 142, 34 | 53, 66, 140, 32 |
| | 8 | 32, 33, 82, 47 | 18, 22, 78, 44 |
| **Maps in the read class** | 5 | 32, 34, 77, 37 | 15, 26, 76, 27 |
| | 7 | 30, 35, 48, 36 | 26, 31, 22, 33 |
| | 10 | 76, 42, 49, 40 | 74, 39, 35, 33 |

**A wrong guess.** The map class was busy throughout the first peak, so I suspected the repeated visits. Removing them gained nothing
measurable. The change stays because it is no more code.

**The price.** With only the connection in the read class, the first peak was at most 20 ms. The maps raised it to between 15 and 31 ms.
The first map then probably produces its messages faster, and requests for confirmations still start in the commit class.

## A rolling restart

One profiled run at 500 k lookups/s had a p99 of 1.0 to 10.9 ms in its 20 seconds. Its first 7 s were examined in detail. They had no
held read and no flash read, and the client spent at most 250 us on a routing table. The table covers the serving and generator threads for all 20 s.

| Event | Count | Total, ms | Origin |
|---|---|---|---|
| Polls over 200 us | 2,543 | 1,339 | 380 ms in `iowrite16`, the notification of the virtual disk. 450 ms had no sample, so the virtual CPU probably did not run. |
| Generator iterations over 500 us | 1,019 | 1,413 | 910 ms had no sample. |
| Commit tasks over 200 us | 1,248 | 1,200 | Mostly the index load of a restarted node, which serves nothing yet |
| Read tasks over 200 us | 972 | 481 | The largest part, 70 ms, waited for a spinlock in the kernel. |
| Transfer tasks over 200 us | 399 | 133 | Cache fills and the log's replay; 13 ms in `RequestTable::Export` |
| Map tasks over 200 us | 17 | 10 | |

A batch needs all three cores, so 200 ms of stalls in this run reach 1% of the batches. The polls alone are more than six times that, and
the tasks of the reconfiguration are below it. On this machine, the p99 therefore mostly measures the hypervisor. Nothing was changed for
this case. Submitting disk writes from another thread would take the notification off the serving cores, and is the next thing to measure.

## A migration

The one traced run had a p99 of 2.1 ms undisturbed, 1.7 ms during the move and 2.1 ms during the rebalance, with 1.6 s of steal time
in the undisturbed part. That noise hides the 0.1 to 1 ms in question, so the cause of the earlier ratios of 1.3 to 3 is not established.
In the last 5 s of the rebalance, the polls over 200 us took 435 ms. Such tasks took 105 ms for commits, 68 ms for reads, 41 ms for
transfers (10 ms in `RequestTable::Export`) and 3 ms for maps.

## A second trace, with hedging

Standing read leases usually hide the failure itself, and the slowest lookup took 20 to 297 ms. A temporary patch logged every send, reply, refusal, routing table
and revoked clock claim of each batch that took over 5 ms. `perf` sampled the nodes during one kill at 700 k lookups/s, on a busy machine.

| Cause | Change |
|---|---|
| The successor's partner applied the activation first and revoked the grant. The successor then held its reads for 50 ms, until it had that map too. | An activation of the requester revokes nothing. It ends its own grant before it commits, and any later seal needs one of the two. |
| The two cores report alternate slots, so the maps between the first and the last activation have many ranges. `BeginNextRun`, with two binary searches per range, was the serving cores' top function. | One pass over both maps |
| After 200 ms of silence, a single refusal postponed a get by 50 ms. | The call's age limits that delay. |
| Each routing table sent the gets at followers back to the silent leader. | They stay at any replica. |

I expected the first change to make the priority of maps unnecessary. Without it, the slowest lookups took 99 and 112 ms instead of 26 and 46, so it stays.

The slowest lookup in ms at 1.5 M lookups/s, in three alternating runs on an idle 32-vCPU VM with 400,000 keys. "Before" has only the last change. The other three
were not timed separately, and a cut-off was not measured.

| | Before | After |
|---|---|---|
| Kill | 55, 19, 33 | 20, 26, 24 |
| Pause | 146, 84, 112 | 134, 56, 64 |

**The target of 10 ms is missed.** Three waits remain.

| When | Wait, ms | Account |
|---|---|---|
| At the fault, in 1 of these 12 | 32 | The leader failed within a round of invalidation, so those keys needed a leaderless session. |
| The pending map, 85 to 100 ms after a kill | 12 to 17 | Each core leaves the epoch of 8,192 slots at the priority of reads. The profile is flat. |
| The activations | 20 to 26 after a kill; up to 134 after a pause | For 80 ms the cores had no idle time, and the control threads took another 0.6 CPUs. Maps, held and repeated puts and repeated gets share that time, with no function above 7%. With two nodes, each is the other's only witness, so a reply that is 2 ms late repeats the other's gets. Why a pause is worse was not traced; it accumulates more puts. |

The first two parts scale with the slots per core, of which a fleet has few. Reaching 10 ms on three nodes needs epochs per range of slots, and one activation for all cores of a node.

With a node limited to a fifth of a CPU, on the same kind of VM, the lookup p99 was within 1 ms again after 1.46, 1.56 and 1.45 s, against a target of 1. Until the suspension at 1.1 s,
each throttled period of 80 ms cost about 30 ms, the delay of a leaderless session. The reconfiguration that follows had the slowest lookups: 0.39, 0.45 and 0.30 s. It was not traced.
I suspect that the old leader's messages end the sessions, which cannot commit its entries in the pending epoch.
