# An etcd backup, a stale leader and an empty node rolled slots back

[Map confirmation](../../decisions/control/map-confirmation.md) has since replaced these fixes. The triggers are in `etcd_rollback_test.cc` and `data_nodes_test.cc`.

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

## Two nodes that die while etcd restarts (no fix is possible)

After a restart or an election within the gap, the survivors still wait. A copy of etcd's files from just after
a node's last read, restored later, gives that node exactly the replies of an intact etcd that has restarted. So these two histories look the same to
the survivors: two nodes died with etcd, or the two went on alone, acknowledged writes and then died. In the second, a failover is a rollback.

| Considered | Why not |
|---|---|
| Confirm each slot by itself | A slot whose leader has died with a partner available is exactly one that the two could have taken over. The other slots serve anyway. |
| Forbid two nodes to go on alone, as below for one | A slot must serve wherever two of its voters reach each other and etcd. |
| etcd's Raft index | It exposes `snapshot restore`, but a failover needs proof of *no* restore, and copied files pass. |

The test `test_map_is_confirmed_after_half_of_the_nodes_die_in_a_restart_of_etcd` stays as expected to fail.

## A partner that the other nodes never knew

The stale side disregards a single absent node, since a configuration needs two. That was wrong if the second was added, had been down, or
replaced a cut-off machine after the gap began. On real processes: nodes 0 and 1 were cut off, node 3 was added, and nodes 2 and 3 acknowledged `new` and died. After
`etcdctl snapshot restore`, a get returned `old`. The disabled unit test of this bug had failed for the wrong reason: its new node could reach the cut-off ones.

The earlier verdict, "no fix is possible", looked only at the stale side, where waiting would let one failure during a restart of etcd stop its slots.
The other side can wait instead. A single node with a vote now reconfigures only while it hears a second node whose absence the others would count
(`HasSecondWitness`). After a restore, that node is either absent too, or knows the newer map.

| Map | The second node | The others count, after a gap |
|---|---|---|
| Some slot has three voters | Has a vote | Voters, and nodes that were up |
| Every slot has two voters | May be any node | Every node |
| A recovery is forced | Is not needed | Even a single absent node |

The second node must be a witness, or have the peer address that it had in the last map that another voter is known to have stored. An empty node at another address may have
replaced a process that is only cut off. Only the surviving voter knows that map, so its heartbeat tells a controller that has just started. If a pending configuration has
only one node with a vote, the second node must have stored it; a heartbeat alone can precede the new node's registration.

My first version let the last of two voters continue with any node, and made the others wait for a single absent node in that state. An independent model tester showed
that this was worse than the bug. With a node and an etcd member on each of three machines, two failures in turn stopped every slot although the first machine had returned. So did one failure with a
restart of etcd before its activation. And an empty node's own claim to have replaced a voter at the same address was lost when it restarted during its copy. The simulator found a cluster that stayed
stopped with every node running, because that version also waited for an empty one. In one of 10,000 seeds of the second version, all nodes crashed before storing
their first activation, so none was a witness. The rule now does not apply if every node with a vote answers and none is a witness.

Another independent model tester found two mistakes in "every node". A spare node that had become the partner and returned empty counted as present, and all keys rolled back; it now counts
as absent. And a dead spare node counted although both voters of every pair answered; it now counts only if one of them may be absent.

**Cost.** If the last voter's partner fails while etcd restarts, a long-dead node that was never removed is a second absent node, so the slots wait until one of the two returns, or for `force-recover`.
The other choice is to refuse that node as a partner when it returns, which would need an operator without any fault of etcd.

If only one node with data runs, a machine that is added afterwards, or replaced at another address, gets no vote without `force-recover`, which loses nothing in that node's slots. The
same holds for a spare node if the others failed at once; the failed leaders' slots needed that command already. A last voter of 0.2.0 does not wait.

**Remains.** If one voter of the newest configuration returns with an old disk, or with an empty one after the stale nodes have restarted too, and the other voter stays down, no running
node or disk has any trace of that configuration. The cluster then looks like one that has had a power loss with one bad disk, from which it must restart by itself
(`LastVoterTest.DISABLED_ReturnsEmptyToNodesThatHaveRestarted`).

## Evidence that is itself part of the backup

An independent model tester found the first of these by reading, and the model that fixed it found the others. Unit tests showed a fork for each.

| In the backup | Mistake | Fix |
|---|---|---|
| A pending forced recovery | It confirmed the map on every node, for as long as it was pending. | Only a recovery whose epoch is above the map version at the end of the last gap or outage confirms. |
| A map just after `restore-metadata` | Nodes that were cut off just before saw the jump of the version, and waived the rule of contested slots. | Only a node that read the fenced etcd after its last gap waives it. |
| A pending configuration | Only the active one was checked for whether the absent nodes could seal it. | Both are, and a pending voter always counts as absent if it is silent. |

**Cost.** If etcd or all nodes restart during a forced recovery, the operator may have to repeat the command. On a node whose map is unconfirmed, it starts a new
recovery epoch instead of leaving the one in progress alone.

## Marks that arrive one by one

A controller of a large cluster knows most silent nodes only by their marks. If it has just taken the role, the first mark made one node absent, which it disregarded.
With 60 simulated agents, of which the controller and its standbys had failed, one of 16 seeds changed a configuration on a backup; none of 50 did with 30 agents. Until the marks are
complete, 3 s after etcd's return, one silent node now counts as two. That delays a failover after a restart of etcd by as much.

**Tests.** `LostMetadataTest.EmptyNodeDoesNotConfirmTheMapOfABackup`, `StaleNodesTest.TwoOfFiveDoNotReconfigureOnABackup`, `NewClusterTest.PlacesItsSlotsAlthoughARegisteredNodeHasDied`,
`AdminCommandsTest.ForceRecoverReplacesALostLeaderThatTheControllerKeeps`, and for the cost
`LostMetadataTest.LastVoterThatKeptReadingEtcdRecoversWithAnEmptyNode`. For the later sections: `test_etcd_backup.py`,
`StaleNodesTest.StaleMajorityDoesNotReconfigureOnABackup`, `ClusterSizeTest` and `EtcdContinuityTest`, `LastVoterTest` and `PendingRecoveryTest`.
