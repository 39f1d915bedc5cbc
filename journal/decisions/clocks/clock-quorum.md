# One rule for the time by which keys expire

**Problem.** `ClusterClock` had been patched five times, each time against one tester's script, and three patches caused a new loss. Independent
model testers of the clocks had left these bugs open:

| Bug | Cause | What fixes it |
|---|---|---|
| A write that was queued during a [pause that stopped the clocks](../../bugs/clocks/dead-peer-confirms-wrong-clock.md) expired early by the pause. | Its time was computed on arrival, before any heartbeat could show the pause. | Confirmations |
| A node that [started](../../bugs/clocks/first-sample-verifies-wrong-clock.md) beside a peer with the same wrong time deleted keys. | It knew only the voters that had answered. | Voters from the slot map |
| An [isolated wrong rack](../../bugs/clocks/upgrade-trusts-clock-that-awaits-votes.md) acknowledged writes that had expired, 7 in each run. | After 2 s, a minority decided. A held write kept its time. | No timeout replaces a quorum. The time is computed at the append. |
| Removed nodes kept their votes, so each start or stop of a peer refused expiry times for 2 s. | Samples were never erased. | Voters from the slot map |
| A step from -0.9 s to +0.9 s ended a time to live 1.8 s early. | A clock within 1 s of the median was used as it was. | The limit is 0.5 s. |
| One wrong rack of 0.2.0 could outvote an upgraded node (read, not run). | The probe asked the four lowest IDs, without their racks. | It asks every peer, and the voters have racks. |
| `wall_clock_wrong` cleared, and `DEL` counted by the wrong clock, while votes were awaited (read, not run). | The wait fell back to the node's own clock. | The previous bounds remain the estimate. |
| The [first upgraded node](../../bugs/clocks/upgraded-node-trusts-wrong-clock.md) trusted its clock if its peers refused the probe. | It had no other source. | etcd's `Date` header |

They share two causes. The set of voters depended on who had answered, and a time stayed verified without fresh evidence.

## The invariant

The voters are the node and its heartbeat peers in the slot map, less the silent ones that are marked down. A quorum has over half of their weight.
The *lower bound* is the latest time that a quorum has reached, and the *upper bound* the earliest that a quorum has not passed. Every quorum has
a correct clock unless the wrong ones form one, so the true time lies between the bounds, whoever is silent.

1. A key is deleted only if it has expired by the lower bound plus 0.5 s, and the bound is under 750 ms old. A stopped clock only lowers it.
2. A time to live is converted only while the bounds are within 1 s, and after a confirmation that was requested after the write arrived.

The bounds are kept on the monotonic clock, so the confirmation has to show that this clock has not stopped. For each peer, the node keeps an *anchor*:
an upper bound on the offset of that peer's monotonic clock. A pause of this node makes the offset exceed it, and the anchor is then set anew.
An anchor can confirm only once every sample of the bounds is younger than it. No sample has to be discarded or corrected, which is where the
earlier fixes went wrong: one peer can delay its own confirmations, and nothing else.

The previous median is gone. In its place the monotonic clocks vote by the same rule if the wall clocks tie, each from the last agreement. So two
survivors still overrule a step of one wall clock, but a paused node no longer votes twice.

## Options

| Option | Assessment |
|---|---|
| A round of heartbeats to a quorum for each batch of writes | Sound, but it costs the control loop a message for every peer. It is only the fallback, after 10 ms. |
| A confirmation from one other voter, on the serving cores | My first version. Two of five nodes that paused together confirmed each other, and then no failover is possible either. A test on real processes showed keys 3 s early. |
| From both, unless one is in another rack or a quorum with the leader | Chosen, and later [replaced by a quorum](../../bugs/clocks/paused-replicas-confirm-each-other.md). |
| Refuse a held write whose time has changed | Every correction would be an error for a RESP client. Computing the time at the append needs none. |
| Count the nodes that are marked down as voters | Safer, but with three of five down, the other two could not even answer a read of an expired key. |
| A majority of each rack gives its vote | Two wrong nodes in different racks of two then tie both. Sharing the rack's weight has no such case. |
| Let etcd's clock vote | A single member with a wrong clock would outvote a correct node. It can only confirm. |

## The randomized test

`ClusterClockRandomTest` runs 3 to 9 nodes in 1 to 4 racks. A minority or one rack steps by up to 11 years, stops or jumps. Any node stalls, restarts,
dies, is marked down, removed or cut off, or runs 0.2.0. After every sample it checks both rules against the true time, and at the end that every node
converts times within 2 s. CI runs 300 seeds in under a second.

The first 500 seeds passed. Seeds up to 30,000 then found two faults in my design:

| Fault | Fix |
|---|---|
| A forward jump and a later pause cancelled each other while a peer was silent, so its anchor still confirmed: 4 s early. | A silence of 750 ms sets the anchor anew. |
| An agreement was recorded from delayed samples, or from the node's own clock, and a later tie kept that error: up to 1.5 s. | It is recorded from the midpoint, and only with delays below 250 ms. |

100,000 seeds pass now. Nine mutations of the code, such as a quorum of exactly half or an anchor that confirms at once, each fail within 100 seeds.

## Two regressions of the first version

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| An independent model tester of this change | Steady `SET EX` of one key took 69 ms instead of 3 ms at a round trip of 2 ms, and got `TRYAGAIN` at 60 ms. | Held puts of a key share one entry, which awaited the confirmation of the last put. A newer one always arrived first. | The run ends at the last confirmed put (`PutOfAHotKeyAwaitsOnlyItsOwnConfirmation`). |
| The simulator, in 2 of 4,500 seeds | A key stayed unreadable after all faults had ended. | Two of four clocks were hours off, and restarts had erased the monotonic votes. The leader refused keys that had expired only by its own clock. | If no voter is silent, reads use the lower bound too (`KeysExpireByTheLowerBoundIfAllVotesTie`). With half of the clocks wrong, keys can be late but not early. |

## Three more bugs, from the same tester

| Symptom | Cause | Fix |
|---|---|---|
| With two racks and 20 or more nodes, one wrong rack made the other delete about half of 5,000 keys. The median had this too. | Most peers are in the other rack. | Two racks weigh by their node counts in the map, and a quorum also needs most voters (`ClockVotersTest`). |
| A spare node with a wrong clock, alone in its rack, made a data node refuse all expiry times (a regression). | It had the weight of a rack. | Only nodes with replicas vote. |
| After a pause with stopped clocks, `GET` returned an expired key and `PERSIST` revived it. | Only "expired" was checked against the votes. | A key is live only by the upper bound, plus any pause that an answer has shown. Conditions on expiring keys await a confirmation (`test_key_that_expires_during_a_pause_is_not_live_afterwards`). |

Its find of a [wrong minority that is most of a node's peers](../../bugs/clocks/wrong-minority-is-most-peers.md) later made every data node a voter.
One find stays open, and was only reasoned through. With two racks, the loss of the one that has etcd refuses expiry
times, since the survivors cannot tell that from being a wrong rack that is cut off.

## Cost

- Except in `lease` mode, a write with a time to live takes one more round trip, and holds its slot's later writes for as long. With three 1-core nodes on three
  busy CPUs, a test build and `redis-benchmark -c 30 -P 50`, `SET EX` had 81% and 94% of the rate of `SET`. Before, it had 108% and 88%. The noise is as large as the effect.
- Without a quorum, keys do not expire, and their reads are refused. If half of the voters fail while etcd is unavailable, that lasts.
- Beside a dead node, a survivor that restarts or pauses with a wrong clock stops writes with an expiry time on both. The correct one used to go on after a restart.
- The first upgraded node whose peers refuse its probe has no expiry for 3 s, or for as long as etcd is unavailable or disagrees.
- A confirmation message has 8 more bytes.

## What remains

- Wrong clocks decide once they are most of the voters that are not marked down.
- The nodes of a quorum [confirm each other](../../bugs/clocks/paused-replicas-confirm-each-other.md) if their clocks stop together.
- If the peers of a first upgraded node refuse its probe, and most etcd endpoints share its wrong clock, nothing can show the error.
- A sample can be 750 ms old when it is received. A node whose own clock is wrong can then compute an expiry time that much earlier.
- A read can [briefly miss a pause](../../bugs/clocks/reads-miss-a-pause.md) of both its leader and the voter that confirms it.

**Tests.** `ClusterClockRandomTest`, `ClusterClockTest`, `WrongMinorityTest`, `ConditionalWriteTest.HeldWritesUseOnlyTheVerifiedTimeOfTheirRelease`,
`test_paused_clock.py`, and `test_first_upgraded_node_with_a_wrong_clock_expires_no_key_if_it_cannot_read_other_clocks`.

[Slot time](slot-time.md) has since replaced the vote.
