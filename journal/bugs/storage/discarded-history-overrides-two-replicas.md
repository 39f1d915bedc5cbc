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

**That left two triggers,** which I then reproduced on real processes. With one of three nodes stopped, no seal completes, and each restart of another replaces the pending configurations. Every epoch between the active and the pending one then passed, by the node's stored map or, without `slot_maps`, by etcd's. All three replicas ended with the discarded value. A log without a commit in its last epoch was not checked at all.

**Third fix: the map knows its epochs.** Each map lists the epochs of the configurations that were replaced while pending, until no slot with a lower active epoch is pending. The last entry of a log must be of the active epoch or an earlier one, of the pending one, or of one in that list. The node's stored map and the commit mark no longer matter, and the seal is unchanged. A log of a lower foreign epoch is never adopted, and takes a copy at its first conflict.

| Considered | Why not |
|---|---|
| The oldest pending epoch since the activation | A restart between two pending configurations skips a million versions, and the discarded epochs fit in between. |
| A list for each slot | The largest map would exceed etcd's limit for a request. One list has a few hundred bytes at most. |
| Refusing only epochs above the map's version | The first fix, which restarts bypass. |

**An independent model tester** met the opposite error. All nodes stop, etcd alone is restored, and a node without its present `slot_maps` starts first. Until another node fences etcd, that node cannot tell the case from a cold copy, so it exits. Its advice was to empty the directory, which would have deleted a current replica. The error now names both cases and `restore-metadata` (`test_current_file_is_kept_if_only_etcd_and_slot_maps_are_lost`). Waiting instead of exiting would leave a node with a discarded file waiting for ever.

**Another independent model tester** returned a node's whole directory, whose map had the higher version. The node took etcd for rolled back, and merged its map over the running one. The plain `restore-metadata` that every node then asked for replaced 100 of 100 acknowledged values, or left the slots down. I had seen that report in the first runs, and had taken it for a safe outcome.

A higher confirmed version had counted as a descendant. The map now lists the last 64 ranges of versions that restarts have skipped. If the confirmed history of one map has skipped a confirmed map of the other, both forks took effect, which no rollback of etcd causes. The node then neither merges nor adopts the map, and exits (`test_directory_of_a_discarded_history_does_not_pass_for_a_rollback_of_etcd`, `VersionGapsTest`). The list adds up to about 500 bytes to every map and delta. It does not reach a fork after which the higher history has 64 more restarts above the other's version.

**That fix had a gap,** which an independent model tester found. If the discarded history had had one plain `restore-metadata`, its directory still replaced 100 of 100 acknowledged values. There were two causes:

- The comparison exempted every version below the last forced map, and every restore is listed as one. The exemption is gone. A command that overrides the quorum erases the gaps that are not confirmed yet, since only those can hold the fork that it discards.
- A restore did not list the 2^33 versions that it skips. That mattered if the kept history was ahead until the restore. It now lists them.

The encoding is unchanged. A restore takes one of the 64 entries. A node of a discarded history is now also refused if the kept history has had a restore, and needs an empty directory. The tests are `test_directory_of_a_discarded_history_with_a_restore_is_refused`, with a variant for each cause, and `VersionGapsTest`. Its `ForcedMapMayConfirmAFork` now overrides the quorum, as both forced commands do.

One case stays open, and was reasoned but not run: the discarded history passes the kept one by a forced command without a quorum. The two maps are then those of a deliberate discard followed by an old backup of etcd, whose restore must succeed. Refusing whenever the node has the forced map would refuse that restore too.

**What remains.** Epochs are only numbers. If the random gaps give the file exactly the epochs of this history, it passes: a chance of about one in a million for each epoch that the map names. A list of over 64 ranges joins the closest ones, and then accepts the epochs between them. That takes 64 restarts during which one slot never activates. A map of an earlier format stands for all epochs up to its version, until its pending configurations are active.

**Cost.** Map format 5. One more pass over the ranges for each map. One pass over the slots at the start, and 16 bytes for each until the registration. A node that has lost `slot_maps` while etcd was rolled back is refused until `restore-metadata`. A node that `restore-metadata --force` has discarded can be refused until its slots have a new configuration.

**Tests.** `test_file_of_a_discarded_history_reverts_no_write`, `test_discarded_history_below_the_map_version_reverts_no_write` and `test_discarded_history_below_pending_epochs_reverts_no_write`. Without their fixes, the first start times out with no slot available, and the others succeed. `SupersededEpochsTest` has the rules of the list. The simulator shows the opposite error: with the planted bug `forget_superseded_epoch`, it refuses a legitimate restart within 30 seeds.
