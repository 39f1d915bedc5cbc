# A partition file of a discarded history overrode two intact replicas

**Found by** me, while I looked into an earlier tester's script that sometimes "did not settle" in its set-up. That had been put down to a busy machine.

**How it showed.** A cluster and its etcd return to a cold copy, and clients write. At a later start of all nodes, one has its partition file from before that return. In 10 of 24 runs, all three replicas then had the discarded value, and `verify` passed. In another, no slot served, and no node logged why. With that node's whole directory, 7 of 14 runs reported a rolled-back etcd, and the others had the right value.

**Cause.** Each registration skips a random count of map versions, so the discarded epochs are often above the present ones. A start of all voters adopts the log with the highest epoch, and the other two took their conflict with it for their own divergence. If that epoch was above the new one too, the slot could never begin it. Only `slot_maps` was compared with etcd.

**Fix.** A node stores a map before it uses its epochs. Before it registers, it compares the newest commit of each partition with its stored map and with etcd's. It refuses to start if neither explains that epoch. It does so before it stores a newer map, so a second start is refused too.

| Considered | Why not |
|---|---|
| Comparing with `slot_maps` alone | An older `slot_maps`, as in a copy of a running node, must be brought up to date. |
| The last entry instead of the last commit | A configuration that was never activated leaves such entries in any history. |
| Marking the replicas as unverified | That state is not stored, so the next start would adopt the log. |
| Setting the file aside by itself | If etcd and `slot_maps` are the old ones, the file has the only newest writes. |

**What remains.** The check needs `slot_maps`, and a commit mark of a discarded epoch in the file. It sees only each partition's highest epoch. A node with an older `slot_maps` is refused wrongly if its newest commit is from a provisional activation that a later configuration has superseded, and that one is not active yet; it starts once it is.

**Cost.** One pass over the slots of each partition at the start.

**Test.** `test_file_of_a_discarded_history_reverts_no_write`. Without the fix, its start times out with no slot available. The first script then had the right value in 6 of 12 runs, and the refusal in the others.
