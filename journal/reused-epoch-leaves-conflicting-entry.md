# A reused epoch can leave a conflicting entry (partly fixed)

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

## What remains

A voter of both leaders can meet the real log again only once the *next* epoch is pending. The same rule for every replica would close
that, but I rejected it: a cold start is always a new epoch, its leader retains no entries, and a cluster that was stopped with SIGTERM
has just reconfigured every slot. Many of them would wait for a full copy. Two designs are left to try: apply the rule to the
epochs before a restore, which the map would have to record, or make epochs unique by construction.

Tests: `ReusedEpochTest`, whose disabled case is the open part.
