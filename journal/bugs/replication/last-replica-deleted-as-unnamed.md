# A node deleted the last replica of a slot because the map did not name it

Found by an independent model tester of the control plane, on 0.2.0. One node was stopped for longer than `repair_delay`, and
the slot's other two voters were then lost. The documented first step of the recovery, starting every node that has its disk,
made that node delete its replicas at its first map. `force-recover` then emptied 2,732 slots. A model tester in the role of an
operator had seen the milder form: a node that returned just after `repair_delay` deleted intact replicas of slots with two copies.

## Cause

Being absent from the map was taken as evidence that others held the data. The repair changes only the target, so the node is
unnamed long before any copy exists.

The unreleased code already kept an unnamed replica until its slot had three live voters, with three gaps:

| The replica was still deleted if | Why that is wrong |
|---|---|
| One of its records was corrupt | All other keys are intact, and may exist nowhere else. |
| It preceded a forced recovery | That recovery may have had no data at all. |
| The three voters were of an earlier epoch than its log | After a rollback of etcd, it has commits that they lack. |

## Fix

`IsNeededAsSpare()` keeps any log that is not empty until the slot has three live voters in that log's epoch or a later one,
and no recovery is under way. An equal epoch has to suffice, or a learner whose move was cancelled would keep its space for ever.
Each node lists the positions of its logs on request, so `force-recover` can make such a holder a source.

I considered a periodic report from each holder to the controller instead. Any node executes `force-recover`, and the absence of
a report proves nothing, so a query is both smaller and the only way to tell that a slot has no holder.

The cost is disk space on a returning node until the repair has finished.

Tests: the `ForcedRecoveryTest.UnnamedReplica*` cases.
