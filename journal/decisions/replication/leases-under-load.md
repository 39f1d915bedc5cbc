# Hedging on a loaded cluster

## Problem

With [hedging](../client/hedging.md) and [standing read leases](standing-read-leases.md), the main job's
[peak fell by 21% and its bounded rate by 17%](../../measurements/cluster/main-job-with-hedging-and-the-commit-window.md).
Turning `follower_reads` off removed the loss. A feedback cycle was suspected, but not traced.

## The trace

A temporary patch kept switches and counters in a file that all processes mapped, so variants could alternate on one deployment.
These are closed-loop trials of 1.2 s on an idle 32-vCPU VM, with three 2-core nodes, 1.5 M keys and the cleaner running.
Each variant had six trials in three runs. The counts are thousands per trial and its warm-up of 0.3 s, as the range of the runs.

| At the peak | Followers hold gets | They refuse them | Also a commit timeout of 20 ms | `off` | 0.3.0 |
|---|---|---|---|---|---|
| k lookups/s per core | 603 (447-798) | 641 (525-772) | 642 (542-742) | 732 (622-810) | 783 (604-996) |
| Busy ns per lookup | 1,497 | 1,437 | 1,425 | 1,242 | 1,138 |
| Lookup p99, ms | 9.0 to 10.9 | 0.7 to 1.9 | 0.7 to 1.4 | 0.8 to 1.6 | 0.6 to 1.6 |
| Keys sent to followers | 367 to 391 | 103 to 189 | 129 to 148 | 0 | |
| Of those, invalidated | 75 to 85 | 23 to 51 | 33 to 38 | 0 | |
| Attempts of held reads at followers | 1,311 to 1,533 | 0 to 9 | 0 to 2 | 0 | |
| Grantees marked late | 26 to 50 | 56 to 69 | 5 to 8 | 0 | |
| Grant updates | 827 to 1,092 | 906 to 1,121 | 962 to 1,025 | 0 | |

There were two causes.

1. **The cycle was real.** A held get made its follower owe a reply, so the client ranked that node as stalled and moved the keys that it leads to
   other followers. Each change of any grant woke every held read, about 18 times each, in the work class that outranks the commits which they awaited.
2. **The leases themselves took 13% of a saturated core,** or 2.9 us per update, against an earlier estimate of 1.2. That includes the refused gets. They also bought nothing there.
   A busy core lets commits queue behind lookups, so a round of invalidation takes milliseconds, and a quarter of the hedged keys met one. A hedge of
   25 keys then almost never succeeds whole.

## Options

| Option | Verdict |
|---|---|
| **A follower refuses a native get that would await a commit or a grant** | It ends the cycle: the p99 at the peak fell from 10 to 1 ms. Asking the leader takes one round trip, as the wait did. RESP reads still wait, since a `MOVED` makes their client reload its map. |
| Keep the wait, and rank a node by its first partial reply | Partial replies are also how a slow disk shows. |
| A commit timeout of 20 ms | My first guess for the second cause. It removed nine tenths of the late marks, and no CPU time. |
| A budget for steering | On three nodes, refusals reach a tenth of the load only when all keys of a node are steered, so it would never bind. |
| Invalidate when the entry is appended, without a round | Nearly free, but the hottest keys would always be unreadable, and every batch has one. |
| Invalidate by stream index, so that readers and not writers pay per key | Not built. It keeps the messages and the duration of a round, so hedges on a busy core would still fail. |
| **A busy core releases a lease that costs much and is hardly read** | `LeaseDemand`. Cores with spare time, few writes or many follower reads keep their leases. |

A core without standing leases still requests the grant of each slot that is read, so it takes over from a slow leader. The probation of a lease that
follows a release, 150 ms without grants, keeps a single stall from starting the rounds again.
**The price:** under such a load, a silent leader's keys wait 25 ms for a [leaderless session](leaderless-reads.md), as in 0.3.0.

Releasing needed a message. Until then, a follower that ended an idle lease just stopped answering, and writes waited up to 175 ms for the expiry.

## Reads beside overdue entries

`off` and 0.3.0 also held tens of thousands of reads in the trials in which the disk stalled. Once entries are 22.5 ms old and requests are queued, every key
of a slot with an entry in flight needs a confirmation. Each became a held read, and ended its stage, whose other keys were then looked up again.
Such a connection now waits in its input for one confirmation, as it does without a lease.
A unit test shows that no read is held then. Its gain after a real stall was not measured by itself.

## A third cause: healthy nodes ranked as slow

With both changes, the peak was still 5% lower: 876 k (772-991) against 920 k (808-1,040), as means of six trials. At 500 k, 2 to 6% of the keys went to followers,
although the p99.9 was 0.44 ms and so no node stalled. The score counted every reply after the hedge delay, and its tolerance of ten events is 0.2% of the
batches of a client with 2,000 per second. I inferred that the node with the hottest keys exceeded it. Now a reply counts only after two hedge delays and at least 400 us.

My first version checked that in the hedge rounds, and missed a node that took 500 us: a hedge ends the call, and with it the rounds. The check now also
runs once the reply has come.

## Results

Another idle VM of that kind, with three alternating runs and trials of 1.2 s. The default and `off` had 12 trials in alternating order, and 0.3.0 six.
No answer was wrong and no request failed. The new commit also has other changes to reads and writes.

| | Default | `off` | 0.3.0 |
|---|---|---|---|
| Peak, k lookups/s per core: mean, median (range) | 881, 854 (803-1,018) | 892, 882 (831-982) | 812, 818 (738-869) |
| At 650 k: mean busy ns per lookup | 1,198 | 1,167 | 1,234 |
| Lookup p99, us | 506 (426-901) | 450 (326-545) | 496 (453-1,434) |
| Update p99, ms | 8.6 (7.1-101) | 8.4 (6.7-19.0) | 9.7 (7.1-277) |
| Trials within both limits | 10 of 12 | 12 of 12 | 5 of 6 |
| Keys sent to followers at 650 k; at the peak, without the warm-up | 0.03 to 0.2%; 0.1 to 0.4% | 0 | |

The default is thus 1 to 3% behind `off`, and its lookup p99 12% higher. Whether its two slow trials come from hedging or from the disk is not established.
The bounded rate was not searched again. Below 55% of a core the leases stay, at their earlier cost: at 250 k, a fifth more busy time and an update p99 of 13.0 against 11.7 ms.
