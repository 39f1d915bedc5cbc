# Surviving the loss or rollback of etcd

The fence remains. [Map confirmation](map-confirmation.md) has since replaced the comparison of maps, their merge, and the handling of a lost activation.

## Problem

Epochs and incarnations are map versions. If etcd goes back in time, the same numbers are issued
again. Recovery must also work after every node has restarted, when none can register, and so none
can open a peer connection.

## Options

| Option | Verdict |
|---|---|
| Ask peers for their maps | Needs an incarnation, hence etcd. |
| The command-line tool collects maps through the client ports | Works, but stops no commit before the operator arrives. |
| Nodes fence etcd and merge their maps into it | Chosen. It needs only transactions, and the simulator runs it. |

"Take the highest version" is wrong. A node that was down since the backup cannot know that etcd is
stale, and each of its restarts registers another version, which can overtake the real one. So maps
are compared and merged by their epochs and incarnations, and a random commit ID tells equal versions
apart. Such a node commits nothing else, because a controller acts only while a peer answers and no
peer has a newer map.

That is not enough for stale nodes that confirm each other; see [Witnesses](../../bugs/control/backup-revives-old-leader.md).

## Registration

A transaction that times out may still execute. Each process puts a random token in its registration
and owns an incarnation only if the map shows that token. [Registration](registration.md) covers conflicts.

## A lost registration that peers have met

In a simulation with two rollbacks, a node registered a lower incarnation than one that its peers had met, and their
transports refused it until they restarted. Fencing cannot prevent that: a handshake reveals an incarnation before the
map that contains it arrives, so no surviving map need have it.
`AgentTest.PeersAdmitALowerIncarnationIfTheHigherRegistrationWasLost` scripts that state. Seed 181194 at 61de56f0
reaches it too, and passes with this change alone.

| Option | Verdict |
|---|---|
| Restart the node until its incarnation is higher | A lost restore puts it 2^20 versions behind. |
| Forget the higher incarnation after a timeout | Also admits a superseded process that still runs. |
| Admit the lower one if the map names it, 10 s or more after the higher one was met | Chosen. |

If the map is merely stale, the node is then in the same state as one that never met the newer process, which votes and
leases already tolerate: they compare incarnations with the map. The control loop decides and tells the serving loops.

## A lost activation

Seed 328281 at 61de56f0 lost an acknowledged write, once in 800,000 seeds. The active voters were 0 and 1, and node 1
failed. Node 0, also the controller, activated the voters 0 and 2 and committed a put. Within 70 ms all nodes crashed and
etcd lost its data, and node 0 came back on an empty disk. Node 2 had not stored the activation yet, so the restored map
had that configuration as pending. The controller replaced it, and the seal of nodes 0 and 1 never asked node 2.

Every voter stores a configuration as pending before it can be activated. Only its leader must store the activation.

| Option | Verdict |
|---|---|
| A follower acknowledges no later entry until it has stored the activation | Not enough: the activation itself commits the adopted entries, and this put was one. |
| The leader waits until a second voter has stored the activation | Not built. It adds a round trip to every failover and transfer. |
| A forced recovery from the nodes of both configurations | Accepts two empty disks silently, and now also drops corrupt records. |
| The restore adds the pending followers to the next seals (chosen) | No cost without a restore, and no new field: they are recovery sources without a recovery epoch. |

The price is that such a slot waits for a pending follower that fails between storing its map and the next activation.

Two gaps were closed later: [a rollback that no node notices](../../bugs/control/rollback-to-before-an-activation.md), and
[a follower that is not started for the restore](../../bugs/control/restore-counts-false-witnesses.md).

## One epoch for two configurations

etcd was rolled back right after a commit that only one node had seen, and another node then committed the same version. Both maps
gave that epoch to a configuration of one slot. The merge compared only epochs, so the first node remained the leader of its own
configuration and never caught up (1 seed in several 100,000).

Restarting that node would not be enough, since its log has an entry that looks like one of the other configuration. The merge
now starts a forced recovery from the surviving map's active and pending voters, and every other replica gets a copy. The reuse
goes unnoticed if the surviving map has already left that epoch, and a voter of both configurations can keep such an entry.
