# Linearizable reads without a leader

[docs/architecture.md](../../../docs/architecture.md#leaderless-reads) describes the protocol. This entry has the reasons and the measurements.

## Problem

A failover takes about 0.85 s: 600 ms to suspect the leader, the rest of its 750 ms lease, and two writes to etcd. The
goal was that no lookup waits for more than 50 ms. A commit needs the leader L and one follower, so the followers A and B
together hold every committed entry. But they also hold the entries of L's last 1 to 2 ms without knowing whether they
committed. The table is computed for Zipf 0.99, batches of 100, one update per 15 lookups and a window of 1.5 ms.

| Cluster | Batches blocked by a dead node | If only keys without a write in flight are served |
|---|---|---|
| 3 nodes, 3 M keys, 1.5 M lookups/s | 100% | 97% |
| 200 nodes, 20 G keys, 30 M lookups/s | 38% | 9% |

So those keys decide the result. L may have acknowledged such an entry x, so the followers cannot return the older value.
L may also be only cut off, and serve the older value under its lease, so they cannot return x until L has stopped.

## Stopping the leader

| Option | A key with a write in flight waits | Cost without a failure |
|---|---|---|
| Wait for L's lease | 750 ms | None |
| L holds each read of a key with an uncommitted entry | A sync | A commit's latency for almost every batch |
| A third phase: L invalidates the key, announces the commit, and applies it after an acknowledgement | Nothing, and it needs no clock | A round trip for each write, and for an estimated 10 to 20% of the batches |
| Leases of 30 ms | 35 ms | Ten times the heartbeats, and any 15 ms stall of the control loops holds reads |
| L serves the older value only for 25 ms after it appended x (the first design) | 30 ms | A slow commit holds reads |
| **The same, unless a follower has just said that it has not committed x** | 30 ms | Heartbeats every 8 ms while commits are slow |

Only the last was built. A follower commit needs both followers, so one reply suffices. I first meant to use the confirmations
between serving cores for this. They share a connection with replication, which a follower stops reading when its disk is slow,
exactly when they would be needed. Heartbeats have their own connection. Their support counts only once every core has applied
the reply's map, and a leader that changes its followers always has overdue entries, so the reply time is recorded separately.

A flag "I have committed entries that you lack" would need a protocol to clear it. The reply instead carries an ID that changes
with each offer. L notes when it first saw the ID, and distrusts only entries that are older.

The client's clock bounds real time from an anchor, with a margin of 1/9 of the anchor's age. The lease's anchor is up to 800 ms
old, so its margin alone exceeds 25 ms. Each connection now has three anchors, for 25 ms, for the lease and for the window below.

## What the followers do

| First design | Built | Reason |
|---|---|---|
| Serve x from the log, uncommitted | Commit and apply x | An entry that is durable on both followers is adopted by every seal. Reads then use the index as always. |
| Each read asks B for the slot's entries | One exchange of logs for all of L's slots, then an empty confirmation per group of reads | A third of all lookups take this path for 0.85 s. A session is a read lease of no duration, so the grants, the waiters and the stalls of follower reads serve it. |
| Every seal includes a follower | Reads end 2 s after L's last heartbeat reply, and L waits that long before it replaces both followers | A slot whose leader outlives both followers still recovers without an operator. That gave a stale get, and 0.5.0 [returns to the first design](../../bugs/clocks/leader-replaces-paused-followers.md). |
| The followers commit in the pending epoch too | They only keep reading there | A passed lease relies on nothing being committed in that epoch. |
| The client moves gets to a follower | It sends them there as well, with a flag of its own | A false suspicion then delays nothing, and requests no grant, which would slow writes for 10 s. |

Both the client and the follower probe the leader first. A read-only workload sends the followers nothing, so silence alone
would have started sessions, and cold flash reads, whenever a leader's device was slow.

The window has a price. In `client_clock` mode it needs an anchor from before the failure, so a new connection is not
served, and in `confirm` mode no read is.

## Failover

`python3 -m benchmarks run failover`. No answer was wrong and no request failed in any run.

On an idle 32-vCPU VM, with three 2-core nodes, 1.5 M lookups/s and `--trial-seconds 0.5`. The two versions alternated three
times. "Before" is 005cb81 and "after" f089a03, which has other changes too. A run lasted 2.5 s, so a recovery after 2 s is not seen.

| Fault | Slowest lookup before, s | After, ms | p99 within 1 ms again before, s |
|---|---|---|---|
| Kill a node | 1.93, 1.27, 1.55 | 110, 34, 54 | over 2, 1.47, 1.56 |
| Kill the controller | 1.54, 1.87, 1.56 | 65, 36, 38 | 1.58, 1.86, 1.57 |
| Pause a node | 1.16, 1.44, 1.60 | 63, 37, 60 | 1.26, 1.48, 1.66 |
| Pause the controller | 2.19, 2.08, 1.95 | 49, 53, 56 | over 2, over 2, 1.95 |
| Cut off a node | 1.31, 1.85, 1.46 | 72, 74, 71 | 1.37, 1.86, 1.56 |

Afterwards, no interval that began 1.1 s or more after a fault had a p99 above 1 ms. **The target of 50 ms is missed in 10 of
15 runs**, each time during the reconfiguration: the p99 of the first interval was 31 to 40 ms. The first pause of a node had these
p99s in ms, for each 100 ms:

| Interval | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 1160 | 1128 | 982 | 883 | 791 | 705 | 607 | 513 | 416 | 319 | 223 | 136 | 35 | 0.2 |
| After | 36 | 0.8 | 0.9 | 0.7 | 0.8 | 1.1 | 21 | 2.6 | 8.4 | 56 | 0.3 | 0.2 | 0.2 | 0.2 |

On an 8-vCPU VM, with three 1-core nodes and 500 k lookups/s (`--cores-per-node 1 --size-divisor 3`). A row has three runs of
five faults: a kill and a pause of a node and of the controller, and a cut-off. The rows ran one after the other.

| Version | Slowest lookup: median (range), ms | Over 50 ms |
|---|---|---|
| Before | 900 (789 to 976) | 15 of 15 |
| First version | 43 (27 to 276) | 5 of 15 |
| With the fixes below | 34 (28 to 45) | 0 of 15 |

Timelines of 10 ms showed that the long waits began with the reconfiguration, not with the failure. Three changes were
measured together.

- A read whose confirmation took over 10 ms was deferred. In the pending epoch it then waited for the slot's route instead.
- A get that the other follower redirected to the new leader was dropped, and its first attempt waited for the next routing table.
- A session ended after 100 ms without a reply, and none can start in a pending epoch. The timeout is now 500 ms.

**A wrong guess.** A second peak of 10 to 45 ms remains at the activation. I took it for gets that queue behind the writes
of the last 0.85 s on the same connection, and made the client pace those (d148b9c, reverted by dd42563).
The table has three alternating runs of five faults at 750 k lookups/s.
The peak is higher after a pause or a cut-off than after a kill, so the retried writes may matter. [Its causes](reconfiguration-latency.md) were found later. One
profiled pause, 2 s after a new cluster's load, reached 307 ms, while the kernel spent 26% of the serving cores on new pages.

| | Slowest lookup: median (range), ms | Over 50 ms |
|---|---|---|
| Not paced | 38 (30 to 77) | 3 of 15 |
| Paced | 36 (28 to 147) | 3 of 15 |

## Slow commits

Three 1-core nodes, 500,000 cached keys, three alternating runs of 3 s, before / after. No read was held or needed a
confirmation in any run, and no session started.

| Load | Update p50, ms | Lookup p99, ms |
|---|---|---|
| 150 k lookups/s beside `fio` with 48 writes of 1 MiB in flight | 108, 196, 117 / 85, 141, 129 | 1.7, 0.3, 0.7 / 0.4, 0.7, 0.3 |
| Closed loop with 256 batches in flight | 117, 68, 80 / 41, 87, 92 | 4.8, 5.3, 5.0 / 8.5, 3.8, 4.9 |

## Cost without a failure

The same runs gave these busy microseconds per operation. Runs of one binary differ by up to 25%.

| Load | Before | First version |
|---|---|---|
| The main job at 750 k lookups/s | 1.03, 1.02, 1.09 | 1.26, 1.08, 1.22 |
| Lookups at peak | 0.336, 0.288, 0.333 | 0.342, 0.360, 0.356 |
| Single gets | 11.0, 10.6, 10.2 | 10.7, 9.4, 11.9 |
| Updates at peak | 6.6, 5.5, 5.2 | 6.9, 5.1, 6.2 |

That suggested a cost, so I compared the shares of the changed functions in profiles, which vary much less.

| Share of the serving cores at peak, % | Before | First version | Validation inlined again | And a branch-free routing loop |
|---|---|---|---|---|
| Lookups: `ResolveStage` and `RouteStage` | 3.7, 4.2, 4.2 | 5.3, 5.0, 4.9 | 5.1, 4.8, 4.4 | 4.1, 4.6, 4.2 |
| Updates: `AppendTimeTracker` | 0 | 2.2, 2.3, 2.3 | 2.3, 2.6, 1.9 | 2.1, 2.1, 2.1 |

The updates' share is probably two cache misses on the table of append times. A clock read per append comes on top of it.

On a node near saturation with thousands of clients, the probes themselves sustained the backlog: the p99 was 17 to 363 ms, against
5 to 88 ms with a limit on their rate. [fleet-machine.md](../../measurements/cluster/fleet-machine.md#probes-that-sustain-a-backlog) has the runs.

## Checks

The ordinary seeds of the simulator think for up to 250 ms between requests, and so rarely meet a race of a few
milliseconds. 2% of the seeds now run `LeaderOutages` instead. Of 20 planted bugs, these catch 15: 11 within 21 such seeds,
3 within 52, and `leaderless_window_by_node_clock` within 204. The other five survived 377 such seeds: `offer_before_sync`,
`offer_in_pending_epoch`, `leaderless_in_any_pending_epoch`, `pass_lease_after_commit_offer` and `responder_ignores_map`.
Scripted tests catch those five, and all others but the two that concern the client's clock.

The check that every get takes at most 50 ms found that a new routing table discarded the client's leaderless attempts. The
first fix repeated them, but also turned each into another request to the leader. One of 25,000 seeds then exceeded the
limit of 65,536 keys in a frame. An item now has at most one such attempt.

On f089a03, the 31 tests of `tests/fault` passed, and seeds 1 to 52,000 had no wrong answer. The first 30,000 had 14,301
follower commits and 99,541 leaderless grants. Four seeds failed a liveness check, and their causes are not established. Seeds
6086, 16862 and 25642 start no session. On 473df9a, where 32491 fails in the same way, it gets no leaderless grant.

## Found by reading

A grant outlasts the event that invalidates it, until the next reply reports that event. That is harmless while the contents only
advance. But a full voter can replace them by an empty placeholder in a pending epoch that keeps the grant. The later keys of a request
that had been confirmed earlier were then reported absent. The drop now ends the grant. Postponing the drop instead was rejected on
paper: a session that gets no reads sends no request, and so need not end.

The ban on offers in a pending epoch compared leaders instead of epochs. The two differ only while a core is applying the map that
replaces a pending configuration of the old leader. No test reaches that state.

## The resulting rules in 0.4.0

### After a failure

| Time | Event |
|---|---|
| 0.15 to 3 ms | A client sends the late leader's gets to its followers, which answer under their leases. A closed connection needs no wait. |
| 5 ms | The client reports the leader as silent, and the followers probe it. |
| 25 ms | The followers exchange their logs in a *session*, and commit the entries that the leader has left in flight. |
| From then on | A follower answers from its index, after one round trip to the other. Concurrent reads share that round trip. |
| 0.3 to 0.9 s | One of the two becomes the leader. A message from the old leader also ends the session. |

`leaderless_sessions` in `INFO` counts the sessions, and `follower_reads` includes their keys.

### Reads that wait for the failover

- The client's `follower_reads` is `kOff`, or that of both followers is `"off"`.
- The slot has only two voters.
- The leader is cut off from its followers, but still answers the client.
- The command is `TTL` or `PTTL`, and the key has an expiry time.
- The key has expired or expires within 100 ms, or its record is corrupt.
- The failover has taken more than 1.1 to 1.8 s, as it can with a slow etcd.
- The node cannot bound the read's time. That holds for every read in `confirm` mode. In `client_clock` mode,
  the client must have used its connections to both followers in the seconds before the failure.
- No client asked for any slot of the leader before the controller published the next configuration.

RESP clients start a session only by reading from a follower. A node answers their reads from one only in `lease` mode.

### Protocol

A commit needs the leader and one follower, so the two followers together hold every acknowledged write.

**Follower commits** (`FollowerCommitter`). The followers cannot know whether the leader has acknowledged its last entries,
so they commit them. Each sends the other the entries that it lacks, and *offers* those that are durable in its own log. An
entry that both have offered is on all three voters, so every later seal adopts it. A follower offers nothing within
25 ms of the leader's last entry or heartbeat, and nothing in a pending epoch.

**Overdue entries** (`AppendTimeTable`). A leader that is only cut off still has its lease, and must not return an older
value than its followers. If a slot has an unapplied entry that is older than 22.5 ms, the leader therefore reads it only
with a heartbeat reply of the last 22.5 ms, or with a confirmation. Both report whether the follower
has made an offer. If it has, the read waits until the entry is applied.

While a node serves reads and has an unapplied entry of over 8 ms, it sends heartbeats every 8 ms. They do not share a
connection or a thread with replication, so a slow disk does not delay them. Without such an entry, the check is one
comparison for up to 128 keys.

**Sessions** (`LeaderlessSessions`). A follower grants itself a slot once it has applied every entry of both logs. That
stays true until one of the two hears from the leader, or applies a new configuration. The exception is a pending one that
keeps both and is led by one of them. That leader reads until it applies the activation itself. Each reply of the other follower reports these events, and so confirms the reads that arrived before its
request. The read path treats a session as a read lease of no duration.

**The window.** A leader can replace both of its followers without their knowledge. A follower therefore reads only for 2 s after
its last heartbeat that the leader has answered, less the margins for clock drift. A configuration that keeps neither follower
waits for 2 s, unless one of them answers the seal or both have restarted.

A leader measures the age of an entry, and a follower the window, as they measure a lease: with the client's clock
if their own can stop. Guarantees lists the test of each rule.
