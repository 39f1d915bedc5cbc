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

**Remains.** A majority of a node's peers that all missed the same changes cannot tell a restored etcd from an intact one whose other nodes
have died. Starting etcd empty instead of from a backup avoids that.

**Tests.** `LostMetadataTest.EmptyNodeDoesNotConfirmTheMapOfABackup`, `StaleNodesTest.TwoOfFiveDoNotReconfigureOnABackup`, `NewClusterTest.PlacesItsSlotsAlthoughARegisteredNodeHasDied`,
`AdminCommandsTest.ForceRecoverReplacesALostLeaderThatTheControllerKeeps`, and for the cost
`LostMetadataTest.LastVoterThatKeptReadingEtcdRecoversWithAnEmptyNode`.
