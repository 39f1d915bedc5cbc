# Reads from followers

## Problem

With leaders only, a batch of 100 keys is 23.4 messages on 24 nodes and 68.8 on 200, and waits for the
slowest of them. One node that stalls for 20 ms in every 200 raised the batch p99 from 1.3 to 18.6 ms. A
hot slot is limited to one node's cores and network card. All three need a choice of replica for each key,
without giving up linearizability.

A follower can answer only if no write commits without its knowledge. So a write must wait for it, and
something must end that wait when the follower dies.

## Where the permission lives

| Option | Verdict |
|---|---|
| A flag in the slot's configuration; the heartbeat leases support any voter | The first plan; not built. Writes stall until the controller has removed a dead follower, 0.8 s, and for as long as etcd is down, although slots are promised to serve without etcd. Making a slot hot is a reconfiguration that holds its writes and splits its range in the map. The map format, the controller and every shortcut of the seal change. |
| Read both followers and compare | Not built. It needs no lease and delays no write, but doubles the messages, and a hot slot gains 1.5x at best. |
| A short lease between two owner cores, and a grant per slot under it, on demand (chosen) | The map and the controller know nothing. A follower's death costs one lease, without etcd. A cluster whose clients do not ask pays nothing. A released node ignores the messages, so upgrades need no feature level. |

The heartbeat leases cannot be reused without an epoch. A paused follower that resumes is supported again
by the next heartbeat, although the leader has committed without it. The lease therefore has an ID, is never
renewed once it has ended, and a new one covers none of the old grants.

A lease per slot would need 330,000 renewals per second on three nodes. A lease per pair of cores needs
13 per second and pair, and only while it is used.

The seal needed one rule. Only the leader supports a follower, and a complete seal has either the leader's
answer or those of all followers. So a follower releases its grant before it answers, and the leader answers
only when no grant remains. The seal reply is unchanged, which keeps a released node safe as the next leader.
A cold start already waits 750 ms for the earlier processes. Frozen and passed leases are unaffected, since
nothing commits under them.

`read_mode = "confirm"` has no follower reads: confirming each batch with the leader is the message that
they are meant to save.

## When a key becomes unreadable

From the moment a follower lets the leader commit until it hears of the commit, it cannot tell which value
is current. Under Zipf 0.99, a quarter of the updates hit a key that the next batch reads, so this window
decides the tail. A table of 32,768 counters, by key hash, marks such keys. A per-slot mark was rejected
because a hot slot would always have it.

| Invalidate | Window | Extra messages per update and follower |
|---|---|---|
| On receipt (the first plan; not built) | The whole write, 2 to 3 ms here | 1 |
| With the acknowledgement that the entry is durable | Until the slowest of three disks | 0 |
| At the leader's request, once a quorum and every grantee are durable | One round trip | 2 |
| With the acknowledgement, but at the request for 1,024 entries after a read has had to wait (chosen) | Short where it matters | 2 on those slots |

8 polling 1-core nodes, 300,000 keys, 150 k lookups/s; three runs each, in turn, beside compilers that used
the same disk:

| Invalidate | Waiting keys per batch | p99, ms | p99 with a stalling node, ms | Peak, M lookups/s |
|---|---|---|---|---|
| With the acknowledgement | 0.30, 0.33, 0.39 | 1.8, 1.7, 6.6 | 8.8, 10.9, 11.7 | 1.80, 1.38, 1.97 |
| At the request | 0.16, 0.13, 0.19 | 1.4, 1.0, 2.2 | 3.0, 4.3, 2.7 | 1.70, 1.88, 1.73 |
| Adaptive | 0.12, 0.15, 0.15 | 1.1, 1.1, 0.7 | 5.3, 2.9, 7.6 | 2.11, 2.16, 1.64 |

The peaks overlap, so the messages that the adaptive rule saves are a count, not a measured gain. The two
fixed rules are that rule with one branch removed, and were not committed.

A read of an invalidated key waits at the follower, which costs no second request. It waits only for the
entries that were invalidated when it arrived. Waiting for the counter to reach zero would starve a key that is
written continuously.

## The tail with a stalled node

The table above misses the target of 2x. After 2 ms the leader asked both followers to invalidate. If one had
stalled, the other could then not serve the key until the stall ended. Now the late follower is asked first.
That change was not measured alone, but with the second rule of the next table.

The hedge delay follows the 97th percentile. Useful hedges must not count towards it: a node that stalls a
tenth of the time would push the percentile to the length of its stalls. Both attempts stay outstanding. Moving
the keys instead is simpler, but adds a round trip to each of the 3% of batches that were merely late.

| Rule | Lookups sent twice on a saturated hot slot |
|---|---|
| A hedge is useful if the late node is still silent; late batches raise the delay once per generation | Not measured |
| It is useful if it gave the last result. A reply to a write then cannot make it look wasted. | 8.6%, in one run |
| The first rule again, on the guess that hedges which overtake a busy node caused the waste | 6 to 15%: a wrong guess |
| Each late batch raises the delay, up to twice its value (chosen). Concurrent batches are late together, so 3% of the events were 9% of the batches. | 3 to 4%, and 9% in one run of nine |

A key that is invalidated when its *leader* stalls is readable nowhere until the stall ends. That remains, and
is why the p99.9 can still show the stall.

## Which slots are hot

The first detector was in the client: a slot with 64 lookups per second and half of a node's fair share. A client
sees only shares, so an idle application with one hash tag would have tripled its cache use and made its writes
wait for nothing. The node already samples rates per slot for leader balancing, so it now flags results instead.
The threshold falls to a sixth while a slot is hot, because spreading takes two thirds of its lookups away.

## Results

`python3 -m benchmarks run CASE`, on a 32-vCPU VM with one disk and loopback. Each cell lists three runs, in
which the modes took turns. No answer was wrong and no request failed.

### Many nodes

On an otherwise idle VM, with the second hedge rule. The third run on 24 nodes waited 77 s for the host's CPUs,
the others 21 and 3 s. The followers' caches were not full yet (a hit ratio of 0.94 to 0.99 on 24 nodes, and 0.84
to 0.88 on 200), which counts against `all`.

| `fanout_24`, 150 k lookups/s | `off` | `all` |
|---|---|---|
| Messages per batch | 23.4 | 11.9, 11.8, 12.5 |
| Batch p50, us | 352, 315, 328 | 270, 231, 385 |
| Batch p99, us | 2,261, 1,245, 1,303 | 1,044, 831, 1,892 |
| With a stalling node | 18,612, 17,957, 19,268 | 1,016, 1,163, 3,719 |
| Ratio | 8.2, 14, 15 | 0.97, 1.40, 1.97 |
| Batch p99 without updates, us | 1,368, 778, 2,916 | 643, 508, 1,753 |
| Update p50, ms | 2.7, 2.0, 2.4 | 2.6, 2.3, 3.6 |
| Update p99 with a stalling node, ms | 23, 21, 23 | 19, 21, 26 |

The p99 of 1 ms was met in one run of three. A batch of 100 updates reaches a stalled node as a leader anyway,
so waiting for it as a follower adds little.

With the chosen hedge rule, only 9 nodes were measured, at 100 k lookups/s and beside compilers. With `all`, a
stalling node raised the p99 from 897, 1,028 and 659 us to 1,409, 1,065 and 1,180 us: 1.57, 1.04 and 1.79 times.
With the third rule the ratios were 2.26, 0.90 and 1.10. With `off`, the p99 was 18 to 19 ms in all six runs.

| `fanout_200`, 15 k lookups/s, no updates | `off` | `all` |
|---|---|---|
| Messages per batch | 68.8, 68.2, 68.8 | 39.3, 39.3, 39.4 |
| Busy share of the generator's thread | 0.31, 0.28, 0.27 | 0.17, 0.18, 0.18 |
| Batch p50, ms | 2.8, 2.4, 2.5 | 1.7, 1.7, 1.8 |

These nodes share 32 CPUs and sleep between messages, so their p99 of 6 to 15 ms measures the scheduler.

### Costs on three nodes

Beside compilers on other CPUs of the same VM and disk. `hot` sent no read to a follower in these runs, so its
distance from `off` is the noise.

| | `off` | `hot` | `all` |
|---|---|---|---|
| `follower_costs`: peak, M lookups/s | 4.15, 4.18, 4.68 | 4.23, 4.57, 4.16 | 3.37, 3.46, 3.37 |
| Update p50 at 150 k lookups/s, ms | 1.7, 2.2, 1.9 | 2.3, 2.3, 1.7 | 4.1, 2.0, 1.7 |
| `follower_tiered --size-divisor 4`: hit ratio at the peak | 0.71 | 0.71 to 0.72 | 0.56 |
| Peak, k lookups/s | 323, 343, 336 | 362, 361, 351 | 157, 197, 186 |
| `follower_pause`: slowest update, ms | 9, 67, 56 | | 214, 182, 184 |
| Slowest lookup, ms | 5.1, 0.9, 2.7 | | 5.6, 3.1, 1.3 |

With `all`, every cache holds the same popular rows, and a write costs up to four more messages. `FollowerGate`
takes 0.9 MiB per node, and a grant about 100 bytes on each side.

### One hot slot

Three 1-core nodes, 100,000 keys in one slot, closed loop, beside compilers. M lookups/s:

| Load | Leader only | Spread | Ratio |
|---|---|---|---|
| Batches of 100 | 3.25, 3.30, 3.16 | 6.40, 8.80, 9.26 | 1.97, 2.67, 2.93 |
| The same, on 2,000 of the keys | 3.55, 3.76, 3.56 | 9.62, 10.2, 9.83 | 2.71, 2.72, 2.76 |
| Batches of 15 | 2.36, 2.37, 2.42 | 5.34, 4.87, 4.65 | 2.27, 2.06, 1.92 |
| Batches of 100, with the earlier hedge rules | 4.48, 4.59, 2.95 | 8.00, 8.59, 8.47 | 1.79, 1.87, 2.87 |
| The same, 150 lookups per update | 3.19, 2.78, 2.62 | 5.71, 5.56, 4.99 | 1.79, 2.00, 1.90 |
| The same, 15 lookups per update | 1.04, 1.41, 1.24 | 1.51, 1.35, 1.55 | 1.46, 0.95, 1.25 |

The ratio is low in the runs in which one node alone was fastest, so the shared host decides much of it. A slot's
updates all go through one core of its leader, and followers do not help with those. Loopback has no network
card, so the gain in bandwidth is not measured.

## The default

[replica-choice.md](../client/replica-choice.md) has since replaced this decision.

Hot slots only. It costs nothing until a slot is hot, and then at most triples the cache of four slots per node.
`all` halves the messages and hides a stalled node, but it loses a fifth of the peak on three nodes and nearly half
of it when the rows exceed memory. A client cannot tell whether they fit, so it is an option.

Without `all`, a stalled node still delays every batch. Hedging alone would need the grants, and warm followers,
and so would have the same costs.

## Checks

- Each of 14 planted bugs is caught by a scripted test. The simulator catches five of them, and one in the
  frontend, within 150 seeds. It missed `accept_grant_behind_commit` in 1,000 seeds; the rest were not tried to the end.
- 35,000 seeds had no failure that involved followers. A third run then found a stale read, at seed 57277. A
  follower had restarted, and received a delayed revocation for its previous process. It answered with a release,
  as it does for any grant that it does not have. IDs restart from 1, so that release outranked its own grant, and
  the leader stopped waiting for it. Every lease message now names the follower's incarnation. 9,000 further
  seeds passed with that fix. One failure in tens of thousands of seeds is a reason to run many more.
- All ten tests of `tests/fault/test_faults.py` passed twice, before that fix, with clients reading from followers. The slowest
  request took 0.77 to 0.95 s after a kill or a pause, and at most 1.21 s in a partition.
- A client with `all` got right answers from three released nodes, and with one and two of them upgraded.
