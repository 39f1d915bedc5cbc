# One wrong wall clock deleted a third of the expiring keys

Found by an independent model tester of clocks, on 0.2.0. A node restarted with its wall clock two hours ahead, as with a hardware
clock in local time. It regained its leaderships within seconds and committed the deletes of every key with a time to live of an
hour. With the clock behind, it stored times that were already past. Nothing was logged.

## Cause

Expiry trusted the leader's wall clock, and nothing compared it with another.

## Fix

Heartbeats already carried the sender's Unix time, for leaderless reads. `ClusterClock` keeps the two middle offsets of the peers
against the monotonic clock. A reader clamps its own wall clock into that range, which gives the median of all, and uses the result
if the two differ by over 1 s. The node logs the error and has a metric for it.

| Choice | Reason |
|---|---|
| The comparison happens at each use. | A flag that a heartbeat sets would leave the sweeper 100 ms after a step of the clock, enough for 25,000 deletes. |
| The node uses the median instead of giving up its slots. | It needs nothing from the controller, and costs no availability. |
| A sample needs a round trip below 750 ms. | After a partition, all peers' heartbeats arrive late together, and would outvote a right clock. |
| A silent peer still [has a vote](dead-peer-confirms-wrong-clock.md). | Otherwise two survivors with a skew of 2 s could not use expiry times during a failover. |
| A write with an expiry time is refused, not held, until the time is verified. | Its time is computed on arrival. A hold could outlast the wrong clock's correction. |

My first version refused such a write by setting its deadline to the minimum. The frontend had just begun to use that value for
cancelled writes, and answered `OK`. The simulator failed one seed in 60.

An independent model tester of that fix found three more faults:

| Fault | Outcome |
|---|---|
| Without a verified time I treated every key as live, so `GETDEL` returned an expired value and `PERSIST` revived it. | Such a condition is refused, as a read is. |
| The first two upgraded nodes hear only each other, so a skew of 1.5 s stopped expiry on both. | They tolerate 1 minute while the cluster has a node of 0.2.0. |
| The first upgraded node hears no time at all, and trusts its own as 0.2.0 does. | It [asks the client ports](upgraded-node-trusts-wrong-clock.md) of the others. |

## Cost

One more clock read wherever an expiry time is used. Writes with an expiry time are refused as retryable until a process has heard
its first peer, and for as long as it disagrees with the only peer that it has ever heard.

Tests: `ClusterClockTest`, and `test_wall_clock.py` on real processes.

The median has since been replaced by [the bounds of a quorum](../../decisions/clocks/clock-quorum.md).
