# A time to live is measured in slot time

**Problem.** Keys expired by [a vote on wall clocks](clock-quorum.md). On real nodes, a step of all wall clocks by two hours for 3 s deleted all 100 keys that had
an hour to live. A pause of a quorum with its clocks made queued writes expire early. Three of five fixes to the vote had caused a new loss. No vote
can help if all clocks are wrong together, as they are behind one time server.

If all clocks stop, nothing can detect it, so late expiry is unavoidable. Early expiry is avoidable, and it is the one that loses data.

## Options

A Python model of one slot with three replicas ran 3,000 seeds of pauses, corrections and failovers.

| Time | Seeds with an early expiry |
|---|---|
| The median of the wall clocks | 2,899 |
| A replicated time that never decreases | 1,708 |
| Slot time: each replica sets its clock to each stamp, also backwards | 0 |

The second fails because a paused leader computes expiry times from a low clock, and a follower that kept its higher one then takes over.

Before connecting the C++ classes, I ran them through 1,000 seeds of delayed messages, pauses, failovers and restarts (`SlotClockRandomTest`). After each step it compares
every replica's clock with real time, for every entry of its log. The design passed at the first run. Each rule is needed:

| Planted bug | Seeds that are early |
|---|---|
| `slot_time_never_decreases` | 1,000 |
| `keep_stored_clock` | 762 |
| `use_sample_before_stamp` | 693 |
| `count_pause_before_stamp` | 405 |
| `adopt_clock_of_shorter_log` | 192 |
| `count_pause_twice` | 4 |

The cluster simulator catches four of these in seconds, with directed faults. It found `use_sample_before_stamp` once, and not in 10,000 later seeds. It found neither
`adopt_clock_of_shorter_log` in 40 s nor `reset_clock_of_uncommitted_put` in 15 s, on four workers of a busy machine. Scripted scenarios catch those two.

## Where the code differs from the model

These alternatives were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Where a stamp is | In the logged entry. A replay after an hour would set the clock back by an hour. | In the message, read when it is sent. |
| How a paused leader catches up | Asking the followers about each slot. Reads would wait for up to 16,384 exchanges. | One list of proved pauses per node, which a read adds at once. |
| A stamp that was delayed | Refreshing all slots every second, about 260 kB/s on three nodes. | The stamp has the sender's monotonic time, so each heartbeat refreshes all of its slots. |
| One time per node, not per slot | Each delayed stamp would set back the whole cluster. | |
| The offset to the Unix time | Exact: `PEXPIRETIME` would differ from `PXAT` by a few ms, and a resumed restore compares the two. | Whole seconds. |
| `TTL` at a follower | Two bounds on the leader's clock, and a wait of one round trip. | A redirect, which takes as long. |
| Durability | A stamp in each record costs 8 bytes per key. A separate file is not ordered with the log. | A 24-byte log frame, only when the clock's offset changes. A follower stores 50 ms less, so jitter causes no write. |

A heartbeat proves only that a pause began after the previous heartbeat, so a slot that was written in the last 200 ms would lose the pause.
Followers therefore echo the last stamp of a stream with their acknowledgement.

A condition on a live key with an expiry time still awaits one voter's clock. Without that, a `PERSIST` that was queued during a pause would keep a key
whose time had passed.

## Wrong guesses

- My first version counted a pause on the word of one peer. [An old bug](../../bugs/clocks/dead-peer-confirms-wrong-clock.md) showed what follows: one machine whose
  monotonic clock jumps ahead would expire the keys of all its peers. A pause now needs most live peers, and a node discounts its own jump. The price is that a pause of two of three
  nodes is lost, because it looks the same as a jump of the third.
- The test of such a jump on real nodes then lost keys in 4 of 20 runs. I compared each sample with the previous one, and a jump inside that one's round trip looks like a delay.
  The comparison now uses the last sample with a short round trip.
- A write read the clock twice, for its expiry time and for its stamp. An independent model tester saw, by reading, that the control loop can record a pause in between, which the key
  would lose. The single-threaded simulator cannot show that. The write now anchors the clock at its first reading (`stamp_with_later_reading`).
  On real nodes, 4 of 60 pauses with 4,000 queued writes had shortened a key by up to 881 ms. With the fix, none of 150 did.
- The first clock of migrated records took the voters' Unix times from their answers to the seal. Those are 750 ms old once the old lease has ended, so
  every stored time read one second late. The fixtures of 0.2.0 and 0.3.0 showed it.
- I expected a key whose time has passed to be safe from later faults. Seed 159 showed an unread, unswept key that was live again after a reboot of all nodes. No client had seen it absent, so it is only late.

## Cost

CPU time of all three nodes per 512-byte put, in `put_many` calls of 10,000 over 100,000 keys. The release builds ran alternately, on a machine with a load of 70 to 100 on 32 vCPUs.

| Build | Plain, us | With a time to live, us | Ratio |
|---|---|---|---|
| 0.3.0 | 12.5, 14.5, 13.1 | 18.3, 17.6, 19.1 | 1.47, 1.22, 1.46 |
| `d831815`, which has other changes too | 14.5, 14.6, 13.7 | 17.8, 23.9, 13.7 | 1.23, 1.64, 1.00 |

The noise exceeds any difference. A plain put gains a few branches, and no clock read or byte in its stream. A put with a time to live still has an operation of its own
and a second index entry, which are the candidates for a ratio of 1.2.

## What cannot be closed

- A monotonic clock that runs fast shortens every duration that it measures. With one live peer, a jump of that peer equals a pause of this node in every message and reading.
- An absolute time needs a wall clock. If two thirds of them are wrong at the write, the node sees what it would see if they were right and the client had meant that time.
- The records of 0.2.0 and 0.3.0 hold only Unix times, so the same applies once, at the upgrade.

## An unrelated finding

Seed 97881 of 0.3.0 was listed as a put with a time to live that had an unknown outcome. Its replay shows a plain put failing too. The leader's clocks stop in 20 short
pauses, 90% of the time, and no failover happens. I infer that its timeouts, at a tenth of their speed, held the writes. Slot time does not change that.

## The resulting rules in 0.4.0

### Slot time

Records hold expiry times in *slot time* (`src/replication/clock`). It equals the Unix time when the slot gets its first expiring key, and
then advances by monotonic clocks, for as long as the slot has one. A slot without expiring keys has no clock.

| Event | Rule |
|---|---|
| An entry with an expiry time, the first entry of an epoch, or a copy | It carries a *stamp*, the sender's slot time. The receiver sets its clock to that, also backwards. |
| Time passes | A replica adds its own monotonic time, or that of the stamp's sender if a later heartbeat shows more. |
| Most live peers show that the node's clock has stopped | The pause counts for each slot whose last stamp preceded it. |
| A peer shows that the node's clock has jumped ahead by over 0.5 s | The jump does not count. |
| A change of leader | It takes the highest time of the replicas that have all stamped entries of its log. |
| A restart | The log has the slot's clock, with the machine's boot ID. In the same boot, the downtime counts. Otherwise the clock continues from a checkpoint, which each partition with expiring keys logs every 10 s. |
| The first start on records of 0.2.0 or 0.3.0 | The clock starts at the median of the voters' Unix times. |

A time to live is thus as exact as the rate of the fastest monotonic clock of the slot's nodes and their peers.

### Late expiry

A slot counts only time that has provably passed. Each of these delays all keys that the slot has at that moment.

| Event | Delay |
|---|---|
| A change of leader | About one network delay |
| A restart of all replicas, of which an up-to-date one has not rebooted | Up to 150 ms |
| A reboot of all replicas, or of two that alone have the last write; or a move of their disks to other machines | The downtime, plus up to 10 s |
| A pause that stops the leader's clocks, and ends in a failover | One network delay |
| Such a pause without a failover | Up to 0.2 s, if the clocks of most of the leader's live peers ran. It is the whole pause if they did not, or if the slot gets a write with an expiry time before their heartbeats arrive. |

Keep a deadline in the value too, if a key must not be used after it.

### Wall clocks

No lease and no time to live depends on a wall clock. A node needs the Unix time only to convert
absolute expiry times and to date request IDs. It estimates that time from its own wall clock and those of its
heartbeat peers (`UnixTimeEstimator`).

| Those clocks | The estimate |
|---|---|
| Most are within 0.5 s of the node's own | Is the node's wall clock |
| Otherwise, two thirds are ahead of the estimate, or two thirds behind it | Steps to the nearest of them |
| Otherwise | Advances by the monotonic clock |

A node whose wall clock is over 1 s from its estimate logs that every minute, and reports `wall_clock_wrong`.
