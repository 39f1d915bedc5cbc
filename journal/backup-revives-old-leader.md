# An etcd backup, a stale leader and an empty node rolled slots back

**Found by** an independent model tester of the control plane. A leader was cut off and replaced. Its successors lost power, and etcd was
restored from before the cut. One successor came back empty, "confirmed" the old leader's map, and became its follower. Deleted keys
returned for good, because the fork's epochs were higher.

**Cause.** Any answering peer counted as evidence that the map is the newest. An old leader seals its slots alone.

**Fix.** A *witness* is a node that has been a voter with its present data directory; a byte in `slot_maps` records that. The controller,
and a partitioned pair, change no configuration unless the map is *confirmed*:

- the node hears a majority of its data peers as witnesses, or all of them, or
- it did so, and has since read etcd without a gap of over 4.5 s, which is too short for a repair and a restore, and, if it is the only witness, without any failed call, or
- it hears a node for which one of these holds, or
- an operator has forced a recovery.

The second rule keeps a last voter, or a minority, working as before when its peers fail while etcd is in reach.

| Tried | Why not |
|---|---|
| The pending leader withholds its activation | The fork's epoch has already started in two logs by then, and would outrank the real one in the next seal. |
| Tolerate the gap of 4.5 s on a lone witness too (built) | The unit test passed, but the tester's script cuts the leader off and restores etcd in less time, and still lost data. |
| An empty node delays its registration | A new spare node confirms the map just as well. |
| "Has a stored map" makes a witness | The empty node stores the stale map, and is a witness after its next restart. |
| Nodes keep changing a counter in etcd, so that any backup is recognizably old | An idle cluster would fill an etcd without compaction. |

**Cost.** After a start or an outage of etcd, a minority of the data nodes reconfigures nothing until more return, or until `force-recover`.

An independent model tester of this change found two regressions. A new cluster has no witness, so one dead node kept its slots from being
placed; a plain majority now confirms its map. And if half of the nodes fail during an outage of etcd, `force-recover` listed no slot, since none
had a pending configuration; it now lists those with a lost voter, and loses nothing there. Letting half of the nodes confirm the map
would avoid the operator, but the other half can have replaced their leaders.

## A stale majority

The first fix left a majority that had missed the same changes. I had judged that unfixable, since it cannot tell a restored etcd from an
intact one whose other nodes have died. A second reading confirmed the premise and rejected the conclusion: nodes that cannot tell can wait.
On five real processes, three were cut off from etcd and from the other two, which took a slot over and then died. After
`etcdctl snapshot restore`, the three rebuilt that slot from its old leader.

**Fix.** A majority confirms the map only if no slot is *contested*. That means that the silent or empty nodes could have completed its seal, that
the running voters could too, and that at least two nodes are absent, since a configuration needs two. A node without a vote counts unless it was
already down before the gap. Restarted voters seal nothing without
the third, so a cold start is unaffected. A node of a large cluster hears only some nodes. It uses the map's marks for the rest, and passes its
confirmation on only 3 s after etcd's return, when the marks are complete. A `restore-metadata` waives the rule, since it is the operator's decision.

**Cost.** Two nodes that die during a restart of etcd now stop all failovers until one returns or `force-recover` runs; before, it took half of the nodes.

An independent model tester of this change found three mistakes. A node that had long been down counted as absent, and so did a new learner that had never
restarted, so a single new failure
was enough for that outage. And a node that did not hear every other renewed its confirmation for 4.5 s into the gap, which doubled the tolerated
gap. Its confirmation now dates from its last read.

## Telling an outage from a restore

Both costs arise only because a gap in the reads might hide a restore. Measured on etcd 3.4.23 with three members:

| Evidence | Result |
|---|---|
| Cluster ID, member ID, Raft term | All three were equal before and after a snapshot restore with the same flags. A restore of copied files looks like a restart. |
| Raft index | Not tried. It needs a call that is local to a member, and a copy of the files that is newer than the last read passes. |
| The remaining time of a lease that is never renewed (chosen) | It kept counting while all members were paused, and was reset by a restart and by a restore. It needs no privilege and no revision. |

A gap no longer counts if that time has kept pace with the node's clock to within 2 s. Keys can also be written back into a running
etcd, so the difference between the map's version and the head key's put count must be unchanged as well. This ends the outage after a
pause of etcd, a partition from it, or timeouts, also for a last voter and for a partitioned pair. It costs one call per poll.

**Remains.** After a restart or an election within the gap, the nodes still wait. No fix is possible: a copy of etcd's files from just after
a node's last read, restored later, gives that node exactly the replies of an intact etcd that has restarted. For the same reason a
rollback stays possible if one silent voter formed its configuration with a node that was added, or one that was down and returned, after the
gap began (`EtcdContinuityTest.DISABLED_SilentVoterMayHaveFormedAConfigurationWithALaterNode`). Waiting there too would
let the failure of a single node during a restart of etcd stop its slots. Starting etcd empty instead of from a backup avoids it.

**Tests.** `LostMetadataTest.EmptyNodeDoesNotConfirmTheMapOfABackup`, `StaleNodesTest.TwoOfFiveDoNotReconfigureOnABackup`, `NewClusterTest.PlacesItsSlotsAlthoughARegisteredNodeHasDied`,
`AdminCommandsTest.ForceRecoverReplacesALostLeaderThatTheControllerKeeps`, and for the cost
`LostMetadataTest.LastVoterThatKeptReadingEtcdRecoversWithAnEmptyNode`. For the last two sections: `test_etcd_backup.py`,
`StaleNodesTest.StaleMajorityDoesNotReconfigureOnABackup`, `ClusterSizeTest` and `EtcdContinuityTest`.
