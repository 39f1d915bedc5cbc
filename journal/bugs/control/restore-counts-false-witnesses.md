# `restore-metadata` counted empty nodes and old lists as witnesses

[Map confirmation](../../decisions/control/map-confirmation.md) has since replaced these fixes. The triggers are in `etcd_rollback_test.cc` and `data_nodes_test.cc`.

**Found by** an independent model tester of recovery, twice. An unforced restore exited 0 without the only node that knew the newest
configuration, and every key rolled back.

| Case | Cause | Fix |
|---|---|---|
| A voter came back empty | It listed itself as a witness of a map that it had never stored. | The fence lists such nodes separately. If one is a voter, the restore waits for every node, since any may have been its partner later. |
| etcd was restored from a backup of an earlier fence | The list of witnesses was part of the backup. | A process resets the list when it first meets a fence, and after any gap in its reads. Running nodes add themselves again. Only a process that has done so executes the restore. |

Resetting only if a listed node has a newer map would miss the case in which the stale nodes saw nothing since the first fence. Each reset
makes all nodes write again, so a node whose map adds nothing now writes only the head key, not the snapshot.

Release 0.2.0 neither lists itself as empty nor keeps that list when it adds itself; the author of the fix found that by reading. While the map has
such a node, the restore therefore waits for every node. The command also avoids a seed of that release, which would apply its own rule. If no
upgraded node ran, it used that seed all the same: with real nodes of 0.2.0, all 16,384 keys of the tester's script were rolled back. It now refuses
unless it is forced, and it no longer moves to another node if the upgraded one stops answering. Applying the rule in the command was the alternative, but
a node of 0.2.0 does not tell whether its map has reached etcd. The program `slotkv` of 0.2.0 keeps the bug.

**Cost.** A node counts only if it was running when the last node arrived. With an empty voter or during an upgrade, a dead spare node needs `--force`.
To restore a cluster of 0.2.0 with the new command, one node must be upgraded first.

**Tests.** `LostMetadataTest.EmptyVoterMakesTheRestoreAwaitEveryNode`, `LostMetadataTest.WitnessesInABackupOfAnEarlierFenceDoNotCount`,
`LostMetadataTest.NodeOfAnEarlierReleaseMakesTheRestoreAwaitEveryNode`, `test_restore_avoids_a_seed_of_an_earlier_release`,
`test_restore_is_refused_unless_forced_while_no_upgraded_node_answers`.
