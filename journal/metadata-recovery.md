# Surviving the loss or rollback of etcd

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

What remains: two nodes that both missed everything since the backup can commit to each other until
any other node reads etcd. They cannot seal a slot that was reconfigured meanwhile, since that needs a
voter whose stored map is newer, and such a node fences etcd instead of registering.

## Registration

A transaction that times out may still execute. Each process puts a random token in its registration
and owns an incarnation only if the map shows that token. Conflicts back off randomly, from 8 ms up to
1 s. In the simulator, 200 nodes that start at once are healthy after 1.56 s and 205 writes.

## A lost registration that peers have met

In a simulation with two rollbacks, a node registered a lower incarnation than one that its peers had met, and their
transports refused it until they restarted. Fencing cannot prevent that: a handshake reveals an incarnation before the
map that contains it arrives, so no surviving map need have it.
`AgentTest.PeersAdmitALowerIncarnationIfTheHigherRegistrationWasLost` scripts that state; the seed was not replayed.

| Option | Verdict |
|---|---|
| Restart the node until its incarnation is higher | A lost restore puts it 2^20 versions behind. |
| Forget the higher incarnation after a timeout | Also admits a superseded process that still runs. |
| Admit the lower one if the map names it, 10 s or more after the higher one was met | Chosen. |

If the map is merely stale, the node is then in the same state as one that never met the newer process, which votes and
leases already tolerate: they compare incarnations with the map. The control loop decides and tells the serving loops.
