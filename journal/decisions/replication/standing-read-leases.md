# Standing read leases

This replaces the grants of [follower-reads.md](follower-reads.md). Their lease and their rule for seals remain.

## Problem

A hedged get needed a grant, which the follower requested from the very leader that was late. Keeping all grants cost each write up to four messages per
follower, and the compact form of its replica: an update took 274 us with a hedging client, against 172 without. A follower also invalidated a key when it
acknowledged the entry. With a [commit window](commit-window.md), that would last until the next window. By calculation for 20 billion keys and
2 M updates/s, 8 ms make 28% of the lookups unreadable at followers, and one round trip per window 0.6%.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Followers refuse written keys, and clients keep those at their leaders | About 20 keys of each batch could not be hedged. If 0.1% of the messages take 4 ms, 2% of the batches do. |
| Read both followers, without a grant | It fails for the same keys, which are in flight in both logs. |
| All replicas switch to the new value at an agreed time | Writes would depend on clocks, whose uncertainty under a hypervisor is 2 to 5 ms. |
| Invalidate by stream index, and use the stream's commit ranges | A range is in stream order. An entry whose other follower has not synced would hold back the notices of later ones for a window. |
| **One kind of update, a slot's limit, batched per lease** | It grants, invalidates, announces a commit and revokes. A round costs three messages per lease. |

A follower that cannot honor an update stops reading and confirms it anyway, and the next update is a new grant. That removed the release message and
the grant IDs. Messages are numbered instead, and a gap ends the lease. A 64-bit mask per slot replaced the table of counters and each grant's list.

## When to invalidate

My first plan was to invalidate as soon as a quorum has the entry. But a follower applies only what its own log has synced, so the slower one would be
unreadable until its window ends. The leader therefore waits for both. After a timeout it asks the late follower alone, and lowers the other's limit again.
Otherwise one dead follower would make the hot keys unreadable at the other for 250 ms.

## Results

An idle 32-vCPU VM, 500,000 keys, updates with the lookups' skew, and three alternating runs. "Before" is ae7cd616, whose client already hedges.
"After" also has a commit window of 7 ms and other changes to the write path and the event loop. No answer was wrong.

| `fanout_24` | Before | After |
|---|---|---|
| Held keys per batch at 150 k lookups/s | 0.10, 0.12, 0.10 | 0.056, 0.084, 0.043 |
| At 600 k | 0.41, 0.43, 0.32 | 0.26, 0.18, 0.17 |
| Batch p99 at 150 k, us | 692, 647, 582 | 619, 606, 414 |
| At 600 k | 983, 1,049, 852 | 901, 881, 754 |
| With a node that stalls for 20 ms in every 200 | 1,409, 1,827, 11,860 | 741, 664, 549 |
| Busy server CPUs at 600 k | 5.5, 6.6, 5.5 | 4.2, 4.3, 4.6 |

| `failover`: median (range) of six kills and three pauses, ms | Before | After |
|---|---|---|
| Lookup p99 of the first 100 ms | 29 (9 to 36) | 1.7 (0.8 to 29.5) |
| Of the second 100 ms | 9.8 (9.3 to 11.2) | 0.8 (0.5 to 1.0) |
| Of the third | 11.1 (9.1 to 12.8) | 10.9 (3.3 to 22.6) |
| Slowest lookup | 253 (42 to 523) | 96 (28 to 297) |

**The target of 10 ms for the slowest lookup is missed.** Three waits remain.

- The reconfiguration, 0.6 to 1.1 s after the fault, had the worst interval in every run. [reconfiguration-latency.md](reconfiguration-latency.md) has its known causes.
- The third interval is when the dead follower's lease ends, and 250 ms of writes commit at once. That explanation was not traced.
- If the leader fails between an invalidation and its announcement, those keys wait 25 ms for a leaderless session. One fault of nine fits that. The followers
  cannot know which value the leader serves. A delay of 5 ms is within the uncertainty of a client's clock, so the leader would need a confirmation for
  every read during a round. I kept the delay, and with it the sessions as a second mechanism.

The price is that each commit awaits both followers while any client may hedge, and a follower's failure stalls writes for one lease.

On three 1-core nodes of a busy machine, in one run each, the main job took 1.42 busy us per lookup with hedging and 1.23 without at 900 k/s. At the peak it took
1.08 and 1.00, at 2.25 and 2.27 M/s. That includes the hedged gets. The largest additions were `GetUncommittedEntry` at followers (0.47% of all samples, idle polling included),
`RaiseLimits` (0.36%), `ApplyUpdates` (0.27%) and `QueueUpdate` (0.23%). With prefetching, the first two fell to 0.07% and 0.05% in one later profile. Invalidating with the acknowledgement for slots that
no follower reads would save the round trip, and was not tried.

**Overload may be worse with leases.** With a load average of 150 on 32 CPUs and a saturated disk, the median update took 2.2 and 2.4 s with hedging, and 0.26 s without.
About 135,000 reads were held in each run, against 13,000. A late grantee's keys stay invalidated until its sync, and each change of any grant retries all held
follower reads of a core. Neither was confirmed as the cause, and the runs were not repeated on an idle machine.

## Checks

- A throwaway model of one slot, two writes and two leases, with lost, repeated and reordered messages, had no stale read in its 228,644 states. It
  found one for each of seven omitted rules. One of these is that a limit is lowered only if no update of it is unconfirmed.
- Scripted tests catch six new planted bugs. The simulator still catches the 20 of follower and leaderless reads that were run again.
- The simulator found a crash that 300 seeds had missed: a hedging get reached a starting node, whose recovered replicas then read a null map.

## The resulting rules in 0.4.0

A follower answers a read only under a *grant* for the slot. Grants belong to a *read lease* between the two owner cores, which
lasts 250 ms and is renewed every 75 ms. For 10 s after a get of a client that may hedge, a node
holds a grant for every slot that it follows. A hedged get therefore needs no message from the leader. Other reads request their grant.
A core that is 55% busy releases a lease with over 1,024 grant updates and fewer reads per renewal. Until it is below 40%, it holds grants only on request.

A grant has a *limit*, beyond which the leader commits nothing. The follower *invalidates* the keys of its unapplied entries through the
limit. `src/replication/lease/read_lease.h` has the protocol, and `FollowerGate` the check that any core makes.

| Event | Leader (`Grantor`) | Follower (`GrantHolder`) |
|---|---|---|
| Entries become durable on all three replicas | Raises their slots' limits in one message per lease. Commits after the replies, and announces that at once. | Cannot read these keys for one round trip |
| A read of an invalidated key, or without a grant | | Refuses a native get at once. A RESP read waits up to 10 ms, and is then redirected. |
| A read of an expired or corrupt record, or `TTL` of a key with an expiry time | | Redirects |
| One follower's sync or reply is 2 ms late, beyond any commit window | Asks that follower first, and lowers the other's limit meanwhile | The other one keeps reading |
| A follower fails | Commits without it once its lease has ended | |
| A follower lacks an entry, is damaged or starts a copy | | Stops reading the slot, and replies as usual |
| The leader fails | | Reads until its lease ends, or a leaderless session replaces it |
| A new epoch | Answers the seal only once every grant is revoked or its lease has ended | Stops reading before it answers the seal |

With `follower_reads = "off"`, a node neither gives nor requests leases.

A node flags a slot as *hot* in its replies if the slot had 50,000 lookups per second, and a quarter of
the node's, in the last second. It stays hot down to a sixth of that.
