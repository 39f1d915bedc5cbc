# A reused epoch can leave a conflicting entry

Found by reading, by the model that wrote the recovery of the metadata. An etcd that was rolled back during a reconfiguration can give
one epoch to two configurations. `restore-metadata` notices that only while both maps name the epoch. I showed the effect in a unit
test with a constructed disk, not on real processes.

## Cause

Two logs with entries of one epoch count as equal up to the earlier of them. The fork that was never activated leaves exactly one
entry of the epoch, its first. If its leader adopted another log than the real one did, a follower with that entry skips real writes.

## Fix

A log that ends with the uncommitted first entry of an epoch proves no match, if that epoch is the current one or the node is no active
voter. The leader sends the entries again, and they
are compared one by one. That costs a replay, rarely a copy, for a node that restarts right after a reconfiguration.

## A voter of both leaders

Such a voter can meet the real log again only once the *next* epoch is pending. The same rule for every replica was rejected: a cold
start is always a new epoch, its leader retains no entries, and a cluster that was stopped with SIGTERM has just reconfigured every
slot. Many of them would wait for a full copy.

Those copies concern only logs that end at the same sequence. If the other log has later entries of the epoch, the voter needs
them anyway, and one more entry costs nothing. So an active voter now trusts its last entry only against that very position.

The case left over is a committed write of the real leader at exactly the sequence of the fork's first entry. The voter would have to be
named by both configurations, and the real one activated. By reading, no process gets there: an activation needs every voter's
acknowledgement, `MapReplica` refuses a map that gives a known epoch to another configuration, and a restart is another incarnation. The unit
tests reach the state only by installing a constructed disk.

| Tried or considered | Why not |
|---|---|
| Random gaps between versions, which make epochs unique | The abandoned fork's epoch could then be far above the real ones, and outrank their commits. |
| A test with two pending forks, neither activated | It passes without the change: the follower compares its entries one by one. |

Tests: `ReusedEpochTest`.
