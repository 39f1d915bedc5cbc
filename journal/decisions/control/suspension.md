# Suspending a full, slow or trailing voter

## Problem

With one node's file system full, 3,000 of 3,000 puts failed, and stopping that node cured it: a leader refused
whatever any voter would refuse. A disk with operations below 400 ms was never detected. One above that was marked
down for 10 s and then readmitted unmeasured; three of four such disks stalled requests again.

## Options

| Option | Result |
|---|---|
| Ignore a full follower in admission | Rejected on paper. It does nothing for a full leader, and leaves a stale voter that the next activation awaits. |
| Commit on any two disks | Rejected on paper. It cures only a slow leader. |
| Remove the voter per slot, with `kVoterLagging` | Rejected on paper. It fragments the map, has no memory against flapping, and gives the operator no node to look at. |
| Mark the node down, as the slow disk policy did | A down node gets no writes. An idle disk looks fast, and a full one never sees the deletes that would make room. |
| A node state in which it is a learner but no voter | Chosen. The real load measures it, and it is nearly current when a slot needs it. |

The cause is in the map. That gives every node's status the same answer, and gives leaders the controller's
decision: a put is held until the map either suspends the full voter or shows it full and up. A refusal therefore
implies an unhealthy status. The price is that the first refusal of a full cluster comes about 0.8 s late, and
[without etcd 2 s late](../../bugs/replication/full-disk-without-etcd-blocks-deletes.md).

## Wrong guesses

- Requiring the other voters to be below 95% seemed enough for a cluster that fills evenly. A bulk load filled three
  64 MiB indexes within one report interval, the first reporter was suspended for 6 ms, and puts got an unknown
  outcome. A shortage now counts only after 400 ms.
- Any voter's shortage in the map seemed to confirm a refusal. A core applies a map in steps, and meanwhile refused
  511 of 3,000 puts on account of the node that the same map suspended. Only real processes showed this, since the
  simulator's 12 slots are applied in one step.
- "Readmit only when it no longer trails" was too strict. Writers wait for a voter but not for a suspended node, so a
  node with little memory stayed out for 40 s after a disk stall of 1.8 s. Trailing alone now prolongs a suspension
  by 12 s at most. The first bound was four probation periods, which doubled too: a second suspension lasted 30 s (seed 208525).
- The simulator's full file system seemed to cover this. With the policy disabled it failed 0 of 150 seeds, because
  80 small keys fit into the segments that a node already has. Some seeds now have a growing data set.
- Trailing seemed to cover a lossy network. But both followers of a lossy leader are equally late, and a lossy follower
  slows the writers until it trails by less than a second. A node now reports repeated gaps in most peers' heartbeats.
  In 600 seeds with only that fault, suspensions rose from 11 to 312, and failures fell from 1 to 0.
- Marking each stuck slot at once changed a node's mark 2,317 times in one cold restart of 200 nodes. These marks now
  change together, every 3 s at most.
- A real node that still trailed was readmitted after 1.1 s. The first guess was that its own outdated reports or a
  brief slowness of the shared disk had ended the suspension. Neither does so any more, but the test still failed: the node
  had been marked down in between, and its probation had elapsed unmeasured. It now starts again after a rejoin.
- A learner that has caught up once seemed ready for promotion. A suspended one had since fallen 500 entries behind, and the
  activation held writes for over 4 s (seed 803726). It must now catch up again when its suspension ends.

## Results

With the policy disabled (`keep_impaired_voter`), 4 of 150 seeds with only slow disks break the 4 s rule. So do 49 of
200 with a growing data set and only full file systems.

Real processes, on a machine with a load average near 100, one run each: 3,000 puts of 16 KiB beside a 32 MiB file
system had no error. A node that lost every packet above 1,400 bytes was suspended as trailing, and the slowest
request took 2.0 s.

## Blaming the wrong end of a link

A leader with a faulty link sees its followers trail. With single messages lost on one machine, 5 of 4,555 seeds broke the 4 s
rule, mostly because a healthy follower was suspended, after which the faulty node had no two better voters and could not be.
The same happened once on real processes, in `test_trailing_node_is_suspended_until_it_keeps_up`.

| Option | Result |
|---|---|
| A lower threshold for a late heartbeat | Rejected on paper. Loaded machines would suspend each other. |
| Gaps in the heartbeats' send times | Rejected on paper. They do not tell a loss from a stalled sender. |
| Number the heartbeat rounds, and tell the sender how many were missed | Chosen. A stall cannot cause a gap. |
| A single leader's report of trailing counts only after 600 ms | Chosen too. The other leaders' reports arrive by then. |

With both, none of the same 4,555 seeds failed. They were not measured separately.

Two earlier seeds of that fault had another cause. The new leader fetched uncommitted entries from the lossy old leader, and
each entry that got through reset its timeout. Only a live source resets it now, and after a timeout the other voters' logs suffice.

## A pending voter whose log is stuck

Read errors mark so many segments as damaged that a small partition has no free one. The node's heartbeats and disk latency
are normal, so it was promoted or made leader, and could not write the first entry of its epoch (2 of about 11,000 seeds with only
disk errors). I first planned to suspend a node for read errors, but in one seed it was one of only two active voters, which rules out a
suspension. Lag is now also measured during a planned reconfiguration, and the controller leaves the late voter out. Cold starts and
failovers are excluded: all their slots start at once, and reports for single slots would fragment the map.

The first version left out any voter that was 1 s late. A learner with little memory then never joined a hot slot: the writers got
ahead again between its report and its promotion. Only a voter without any progress is left out now. Such a learner also replayed
thousands of entries of a slot of 80 keys, because a learner got no copy once it had caught up. It now gets one if it is more than
two windows behind. Together these caused 2 failures in about 15,000 seeds with a hot slot.

## Suspensions that outlasted their cause

A node that was suspended for a full file system stayed suspended for ever once it had room, because it trailed a hot slot. The bound
on trailing did not apply after a shortage, since a full learner drops its replicas and then only trails. Such a learner also refuses
replicas, so the controller now uses those reports to tell the two apart.

The bound fell from 12 to 8 s. With a doubled probation, 12 s made a suspension last 18 s of the 20 s in which a hot slot must regain its third voter.

## A voter that is only the slowest

A saturating load once had a node suspended as trailing without any fault. Writers waited for a voter only when its link's buffer overflowed, but the kernel's sockets
hold megabytes before that. At a low rate per link, that is more than a second of writes.

Fast nodes did not reproduce it, also not with pauses of up to 350 ms. This did: four nodes shared one CPU and led all written slots, and a fifth, which only followed,
ran for 5.5 to 6.5% of every 12 ms. With 7% it kept up. Each run took 12 to 14 s, and each row adds to the first.

| Variant | Runs with a suspension | Updates/s | Their p99, ms |
|---|---|---|---|
| Before | 4 of 5 | 36,000 to 59,000 | 112 to 167 |
| Writers pause for 100 ms at a lag of 300 ms, for at most a third of the time | 3 of 4 | 37,000 to 51,000 | 141 to 169 |
| One probe per tick and stream, instead of one per overdue slot | 3 of 3 | 49,000 to 53,000 | 107 to 129 |
| Both | 3 of 3 | 52,000 to 56,000 | 114 to 128 |
| **The probe limit, and writers pause for as long as the lag lasts** | 0 of 4 | 33,000 to 42,000 | 306 to 484 |

The bounded pause was meant to tolerate two thirds of the others' speed. It failed because the follower acknowledges in bursts that are up to 600 ms apart. My second guess was that the probes,
hundreds per tick and stream, bury a follower that is behind. Limiting them gained nothing by itself; it stays because the last row was measured with it.

The price is the last two columns: a cluster that keeps its slowest voter writes at that voter's speed. Writers never wait for one that has made no late entry durable for 400 ms, so a
stopped follower delays no write.
