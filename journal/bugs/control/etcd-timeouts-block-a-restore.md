# Short stalls of etcd kept `restore-metadata` from finishing

**Found by** an independent model tester of histories. With 40 nodes and an etcd that stalled for 0.5 s of every 2 s, the command timed out in 3 of 3 runs. 0.4.0 has it too.

**Cause.** After any failed read, a node erased the list of the nodes that had stored their maps, since etcd might have returned with [the backup of an earlier list](restore-counts-false-witnesses.md). Some node always had a timeout before the list was complete.

**Fix.** Only the node that executes the restore depends on that, so only it erases the list after a gap, and only at a command's first attempt. Each process still erases it once when it first meets the fence.

**A failed attempt.** Ignoring gaps of under 8 s broke `ContributorsInABackupOfAnEarlierFenceDoNotCount`, whose gap is shorter.

**What remains.** A backup of an earlier fence that is restored while the command runs is believed. The restored map still needs a quorum, so no slot is rolled back.

**Test.** `RestoreFinishesAlthoughSomeCallsOfEtcdTimeOut`.
