# Per-slot replication

## Problem

A node of a 3-node cluster holds 16,384 replicas, and a failure touches all of them at once. Per-slot
timers, heartbeats or elections would cost more than the data path. The protocol is Vertical
Paxos II with the configuration in etcd. This entry records the choices inside that protocol. They were
made by counterexample, not by measurement; the scenarios are in `tests/unit/replication`.

## The leader's own disk is always one of the two

| Option | Cost |
|---|---|
| Commit on any two voters; serve a record from the write buffer until the leader's write lands | Readers on every core need a third kind of location, the write buffer needs reclamation, and a cached value cannot be evicted until it is on disk |
| Commit on the leader and one follower (chosen) | A slow leader disk delays writes even when both followers are fast |

The local write starts before the followers' does and skips a network round trip. A disk that stalls
for 2 s suspends the node's heartbeats, and its slots fail over. In return the index only ever points
at durable records.

A consequence was noticed only later, when two of three nodes were wiped and some slots recovered
without an operator: the old leader's answer alone completes a seal, since it has stopped committing
and holds every commit. That is now a rule. A leader that only changes its followers exchanges no seal
messages, and a slot whose leader survives both followers recovers by itself.

## No truncate operation

A follower keeps `matched_sequence`, which restarts from its commit position in each epoch. An append
is accepted only at or just above it. An entry with the same epoch is kept; another epoch replaces the
suffix. So a suffix is only discarded by the append that supersedes it, and storage needs no separate
durable truncation.

Rejected: "on a new epoch, drop everything above the commit mark and resend". A follower's uncommitted
entry may be the second copy of an acknowledged write. Between the drop and the resend it would exist
on one disk.

## Matching by positions instead of by previous-entry epochs

Raft's check needs the epoch of an arbitrary earlier entry, which here may be cleaned. Every append
carries the sender's commit position instead. Two logs with entries of one epoch agree up to the
earlier of them, so the follower can raise `matched_sequence` without any resend.

This also closes a hole in copies. A voter can hold acknowledged entries above the leader's commit
mark. If an outdated reply made the leader start a copy, installing it would discard them. The receiver
therefore refuses to install a position that its log already holds.

## A copy does not depend on the retained log

First plan: note the sequence, scan, then replay the retained log. A large slot can take longer to
scan than a small node's log is retained, and the copy would then restart for ever.

Second plan: forward each commit at once. Wrong: a scan that read v1 before the commit of v2 can
deliver v1 after it.

Chosen: commits are buffered per copy and sent after each scanned batch. Memory is bounded by the
writes of one batch's duration, and a copy that exceeds four link windows restarts.

## Adopt after the lease wait, not before

The seal is complete once two followers answer, often before a live old leader does. Adopting then
drops the old leader's writes in flight, which stock clients see as errors during an ordinary
migration. The new leader adopts only when the old leader has answered or its support has expired.
A dead leader's support has nearly expired by the time it is detected, so failover loses only the
duration of the adoption.

An old leader that leaves the replica set would never learn its writes' outcomes. The new leader sends
it one commit notice, and it keeps the replica until its writes are finished.

## The start-up wait is part of the seal reply

A restarted voter must not let a new leader serve while the support of its previous process lasts.
Instead of refusing seals for one lease duration, it treats its start time as the last support given
to every node. The reply's remaining support then covers it, with no extra state.

## Corruption at run time needs no new incarnation

The index is in memory, so a corrupt record cannot hide a tombstone: exactly one key is unreadable,
and the log position is still true. The replica reports the damage, keeps voting until the controller
has removed it, and only then asks for a copy. Asking earlier was the first draft. It is unsafe for
the reason above: the copy ends at the leader's commit mark, below entries this voter acknowledged.

## A full follower

If a leader appends a put that no follower has room for, the put never commits and every delete behind
it waits too, so the space can never be freed. Followers therefore accept up to a hard limit and
announce when they pass a lower one; leaders refuse puts on that announcement.

## Flow control

A follower that is waiting for its disk stops reading the connection. The leader sees the backlog and
holds writes while the link is still draining. The aim is that the slower of two followers does not
fall out of the retained log under saturation. A link that stops draining no longer holds writers, so
a dead follower costs one responsiveness timeout.

## Retries without timers

A replica with anything outstanding is in one queue per core, swept every 100 ms in slices of 128. A
follower that made no progress for a whole sweep gets a probe, not a resend, so congestion does not
multiply traffic. An idle slot is in no queue.

## Writes stalled when a node rejoined

Cutting a node off at peak load (5 nodes, 10 trials) delayed some request by 1.5 s in the median trial and
3.5 s in the worst. The first guess was TCP backoff on the healed connections. The history showed otherwise:
the failover itself took 0.76 to 0.82 s, and only writes were slow, seconds after the node had returned.

A learner counts as ready once a read of the retained log has reached the commit position. A busy slot had
usually committed more by then, and went to the back of a queue of thousands. Its promotion needs the
learner's log, so the slot held writes until its turn came. Catch-up could also fill the link to the
backlog at which writers wait.

Voters and ready learners now have their own queue, other catch-up keeps 16 reads in flight instead of 64,
and it stops at a quarter of the link window. The three changes were measured together: in 5 trials before,
rejoining delayed writes by 0.6 to 2.0 s in each; in 5 trials after, by under 0.4 s.

## Reads in a pending epoch

The starting design served nothing in a pending epoch. Reads now continue; see
[migration.md](migration.md).

Pacing the catch-up of learners later put ready ones back into a paced queue. The next runs, with two clusters
at peak load on one 32-vCPU machine and one disk, and compilers beside them, had these worst trials of 20: kill
2.44 s, cut-off 2.92 s, pause 0.91 s, kill with the etcd leader 3.92 s. The medians stayed near 0.83 s. Ready
learners were exempted from pacing, on the assumption that this was the cause.

That assumption is not confirmed. A repeat with histories, by mistake still without the exemption, had worst trials
of 1.10 s (cut-off) and 2.48 s (etcd leader). Both clusters were slow during the same 25 s, also between faults,
which points to the shared disk. With one cluster per machine, 28 kills without the exemption took at most 0.87 s,
and so did 20 with it. The exemption stays, because a ready learner that lags does hold writes at its promotion.
The figures in `docs/guarantees.md` are those of one cluster per machine, at a lower peak load.

## The resulting rules in 0.4.0

### Reconfiguration

Failover, rejoin, leader transfer, migration and repair all use this procedure. Writes to the slot are
held meanwhile, for at most 3 s.

1. The controller publishes a *pending* configuration.
2. Its leader *seals* the active one: the voters stop accepting the old epoch and report their logs.
   It needs the answer of the old leader, or of all voters but one.
3. Unless the old leader answered, the new one waits until the old lease has expired. If it replaces both followers
   without an answer from them, it waits 2 s for their leaderless reads to end.
4. It adopts the highest log, and makes a first entry of its epoch durable on every new voter. In a planned change,
   a voter that makes no progress for 1 s after the other two is left out.
5. The controller *activates* the configuration, if it is still the pending one. Only then does the
   leader commit, unless the activation is late.

| Change | Reads meanwhile |
|---|---|
| The leader stays | It serves them, supported by the voters that both configurations name. |
| A live leader is succeeded | It shares the rest of its lease, 400 ms at most, with its successor, and redirects only once that serves them (`lease_handover.h`). Routing tables name the old leader until the activation. Only reads that need a confirmation are held. |
| The leader has failed | Its followers serve them together, or else they are held. |

The new leader tells the old one through which position it adopted the log (`write_outcome.h`). An old leader that is
still running acknowledges its writes up to there, and redirects the others.

The slots of a lost leader are divided among its followers, in blocks of 512, so that these lead equally many.
A planned transfer waits until the successor has warmed its cache, and until the writes whose request IDs it lacks after a
restart or a copy are 4 s old. Unless all of the successor's rows are then in memory,
the leader sends it the cached values of keys of up to 16 bytes (`succession.h`). The controller transfers at most 2,048 slots per second.
It promotes learners, and replaces a stopping node, in 512 slots every 25 ms.

Guarantees lists the rules that this depends on.

### Provisional activation

If its activation takes over 0.5 s, as in an outage of etcd, the pending leader serves without it (`provisional_activation.h`). The next
seal may be of either configuration, so each commit and each lease then needs a *joint quorum*: the leader, one of its followers,
and two voters of the active configuration. It gives no grants meanwhile.

| The pending leader | Needs for a commit or a lease | Needs first |
|---|---|---|
| Leads the active configuration | A follower that both configurations name | Nothing |
| Is an active follower | The same | The *promises* of those followers and of the old leader |
| Is no active voter | Both active followers | The same |

After its promise, a node redirects to the pending leader, and reports that leader's lease in its answers to later seals. The old leader
then no longer completes a seal alone. After 1 s without a new map, each node names the pending leader in its routing tables. The map
version stays the same, so a native client loads the table again every 1.5 s while it has requests for a leader that it cannot reach.

The slot waits for etcd if the old leader has failed, if one of only two voters is being replaced, or in a recovery.
