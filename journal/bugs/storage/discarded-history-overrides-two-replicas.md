# A partition file of a discarded history overrode two intact replicas

**Found by** me, while I looked into an earlier tester's script that sometimes "did not settle" in its set-up. That had been put down to a busy machine.

**How it showed.** A cluster and its etcd return to a cold copy, and clients write. At a later start of all nodes, one has its partition file from before that return. In 10 of 24 runs, all three replicas then had the discarded value, and `verify` passed. In another, no slot served, and no node logged why. With that node's whole directory, 7 of 14 runs reported a rolled-back etcd, and the others had the right value.

**Cause.** Each registration skips a random count of map versions, so the discarded epochs are often above the present ones. A start of all voters adopts the log with the highest epoch, and the other two took their conflict with it for their own divergence. If that epoch was above the new one too, the slot could never begin it. Only `slot_maps` was compared with etcd.

**First fix.** A node stores a map before it uses its epochs. Before it registers, it compares the newest commit of each partition with its stored map and with etcd's. It refuses to start if neither explains that epoch. It does so before it stores a newer map, so a second start is refused too.

| Considered | Why not |
|---|---|
| Comparing with `slot_maps` alone | An older `slot_maps`, as in a copy of a running node, must be brought up to date. |
| The last entry instead of the last commit | A configuration that was never activated leaves such entries in any history. |
| Marking the replicas as unverified | That state is not stored, so the next start would adopt the log. |
| Setting the file aside by itself | If etcd and `slot_maps` are the old ones, the file has the only newest writes. |

**An independent model tester of the fix bypassed it** within twenty minutes. Restarts of other nodes raise the map's version past the discarded epochs, but not the epochs of every slot. 400 of 1,000 keys then reverted, also with the node's whole directory, whose map now looked like an ancestor. I had dismissed that case as negligible without trying it.

**A failed attempt: let the seal decide.** A commit after the active epoch comes only from a provisional activation, and is then on two active voters. So I let a log count as unverified if two up-to-date voters lacked such a commit. It stopped the tester's script, but:

- The slot stayed down after the file had been removed, until I made the leader ask again.
- `SealAfterALostActivationAwaitsThePendingFollower` failed: after a restore of etcd, only a recovery source may have the commit.
- Simulator seed 232 never healed. A graceful stop had caused a provisional activation, all nodes restarted, and one had an old disk. The answers of a seal cannot tell that from a foreign log.

**Second fix.** The check at the start covers every slot, and no longer trusts the stored version. A commit must be of the active epoch or an earlier one in etcd's map, of its pending one, or at most of a configuration that was pending in the node's stored map. That last case is the superseded provisional activation, which the tester's simpler rule would have refused.

**What remains.** A foreign file passes for a slot that had a pending configuration when the node stopped, if that holds for all of the file's newer slots. It also passes without `slot_maps` or without a commit mark. The map could close this by keeping the oldest pending epoch since the last activation: a seal could then ignore every log between the two. That changes the map's format, and was not built.

**Cost.** One pass over the slots at the start, and 16 bytes for each until the registration. A node is refused wrongly if its `slot_maps` is older than a provisional activation that a later configuration has superseded, until that one is active. A node that `restore-metadata --force` has discarded can be refused too, and needs an empty directory.

**Tests.** `test_file_of_a_discarded_history_reverts_no_write` and `test_discarded_history_below_the_map_version_reverts_no_write`. Without their fixes, the first start times out with no slot available, and the second succeeds. The tester's script holds with the file and with the directory.
