# Registration: batches, duplicates and removed nodes

## Batches

Each node registered by its own compare-and-swap on the map's head. In a cold restart of 200 nodes on 8 processors, only 3
to 5 succeeded per second. The cluster was healthy after 7 s without clients, and after 46 to 58 s with 32 client threads.
The simulator had hidden this, because its etcd answers within 4 ms.

| Option | Verdict |
|---|---|
| Send the registration to the controller | A node without an incarnation has no peer connection, and a cold restart has no controller. |
| One key per node, which only the controller copies into the map | It also needs a controller, and one of release 0.2.0 would never do it. |
| Take incarnations from etcd's revisions | They are map versions in the formats and in the merge after a rollback. |
| A transaction that loses queues its request, and every commit includes the queue | Chosen. A lone restart still takes two round trips, and needs no other node. |

A busy controller commits with one round trip and a starting node needs two, so the controller would always win. Its
commits therefore read the queue back, and its next commit includes it. A request names the incarnation that it replaces,
which makes a late or restored copy harmless. Deleting the whole queue with one range would lose the requests that arrived
since the read, so each key has its own delete, and etcd's limit of 128 operations bounds a batch at 100.

`ColdRestartTest` restarts 200 simulated agents. The left figures are the same code without the queue, with the old backoff.

| Round trip of etcd | Seconds until settled | Transactions | Commits with registrations |
|---|---|---|---|
| 20 to 40 ms | 13.1 to 0.34 | 7,624 to 993 | 200 to 3 |
| 200 to 400 ms | 69.8 to 2.9 | 21,881 to 1,443 | 200 to 4 |

Cold restarts of 50 real nodes and 3 etcd members, with 20,000 lookups/s, on a machine of 32 processors at a load average
above 120. The new build also wakes held reads instead of polling them, so the times do not separate the two changes.

| Build | Idle, s | 32 client threads, s | Transactions |
|---|---|---|---|
| Release 0.2.0 | 3.8, 3.2 | 5.0, 6.1 | 703 to 872 |
| With batches | 2.0, 2.2 | 4.9, 3.2 | 272 to 487 |

One more run with batches ended before its first trial, and I overwrote its log; four later starts did not repeat that.

A first start of 200 real nodes failed as an experiment: built with -O1 and sharing 8 processors with compilers, it had not
settled after 120 s. All nodes registered, but etcd changed its leader repeatedly, 2,065 calls timed out, and the controller
role moved every few seconds. A controller gives its role up after 1 s without etcd even if no other node fares better, which
may prolong such a state.

## Duplicates

The last process to register always won, so an empty node with a copied ID evicted the live one, and two services alternated.

| Option | Verdict |
|---|---|
| Bind the ID to a data directory in the map | Replacing a disk or a machine would need a command. |
| Wait until the map marks the previous process down | With two of three machines lost, nobody can mark it down. |
| Read the hello from the previous process's peer port | Chosen. It needs no new message, and release 0.2.0 answers it. |

Silence proves little, since a firewall can cause it. A process with neither the directory nor the address of its predecessor
therefore also waits for the map, if the cluster can judge. My first rule for that was "two other nodes answer". It was wrong:
in one of 3,000 seeds, three of the four nodes that answered were marked down, their reports did not count, and the replacement
waited forever. The rule is now a majority of the nodes that are up.

A duplicate that restarts every 2 s would still win during the owner's next restart. A refusal therefore has its own exit
status, after which systemd does not restart. A duplicate that starts while the owner is down is a replacement, by definition.

## Removed nodes

A list of removed IDs in the map would need a new format and a command to reuse an ID. Neither is necessary: a node stores only
maps that contain it, so a stored map and no entry in etcd mean that it was removed. The same evidence arises if a rollback of
etcd loses a new node's first registration. That node has no replica yet, and the same remedy applies: empty its directory.

## 200 real nodes on an otherwise idle machine

200 nodes, 3 etcd members and an open loop of 20,000 lookups/s shared 8 vCPUs. Seconds until healthy, one run each on the same machine:

| Client threads | None | 2 | 32 |
|---|---|---|---|
| 0.2.0 | 15.0 | Over 54 | Over 55 |
| With batched registration, woken reads and request deadlines | 10.6 | 33.6 | Over 53 |

All nodes now register within about 16 to 33 s, so registration is no longer what stalls. A profile with 32 threads, taken before the deadlines
were added, showed 0.1% idle time and no hot function: control loops 34%, serving loops 31%, the generator 29% and etcd 4%, about half of it in system calls.
A settled cluster on that machine serves only 16,000 to 26,000 lookups/s. With no processor time to spare, heartbeats are late, 15 to 40 nodes are marked down at
a time, and the controller role keeps moving. The cluster settled within 7 s of the clients' exit in each of these runs. In one earlier run, which overlapped a test suite, it had not after 60 s.

I first took 32 nodes that never registered for a fault of the batching. Their metrics ports lay in that machine's ephemeral range.

## A failure detector that knows when it is starved

The idea is Lifeguard's local health: a node whose own heartbeat timer fires late has no reason to expect punctual answers.
`SchedulingDelay` adds 200 times the mean lateness beyond 20 ms, at most 1.5 s, to every timeout of the detector. Leases do not
change. On the saturated machine it added 0.5 to 1.2 s during a restart and 0.05 to 0.3 s afterwards.

The same experiment on a faster machine with 8 vCPUs, sampled about every 2 s:

| Client threads | None | 2 | 32 |
|---|---|---|---|
| Before: seconds until every slot has three voters | 5.6 | 22 | Over 51, and 32 nodes down |
| After | 6.0 | 8, 6 | 23, 24, 20 |
| After: seconds until `status` says healthy | 6.0 | 15, 14 | 29, 27, 23 |

Three restarts marked 37 nodes down and suspended 6 for a lossy network before; five restarts marked 4 down after. `status` trailed
because a node reported a timed-out write for 3 s after its slot had recovered.

With 32 threads the machine has no idle time even after the restart: serving loops take 38%, heartbeats 31% and the generator 16%, and
over half of that is loopback TCP. The restart now converges there, but at the speed of 0.04 processors per node.

| Option | Verdict |
|---|---|
| Follow the latency of the peers' answers, as TCP's timeout does | Not built. Retransmissions raise that latency, so a node with a lossy link would stop reporting it. |
| A higher priority for the control thread | Not built. It needs a privilege, and lowering the serving threads instead would cost latency beside any other process. |

With leaderless reads and a prompt end of the report of a timed-out write, the seconds until healthy were 4.6, 4.5 and 4.6 without clients; 14.3, 13.8 and 11.6 with
2 threads; 29.5, 20.3 and 18.7 with 32; and 50 in one run with 64. Every restart converges, but twice the idle time is still missed on one machine.

## Where the time of a restart under clients goes

Release builds on 4 processors, which compilers shared at a low priority. Seconds until healthy:

| Nodes | Lookups/s | No clients | 2 threads | 16 threads | 32 or 48 threads |
|---|---|---|---|---|---|
| 60 | 6,000 | 2.9, 2.5 | 3.0, 4.1 | 4.0, 4.0 | 5.8, 4.7 |
| 100 | 10,000 | 4.6, 4.6 | | | 20, 22, 20 |

With 100 nodes, the settled cluster already uses 3 of the 4 processors under that load. In one sampled restart, registration was not the delay: the map gained about 85 versions in all. Up to 34 starved nodes
were marked down, calls to etcd timed out, and no slot changed for 4 s until those nodes had rejoined. Every slot had three voters after 17 s.

The generator busy-polls while requests are outstanding, and used a whole processor per thread during an outage; a blocked Python call used 13% of one. Letting it sleep after 10 ms without
a reply gave 17, 22 and 15 s, which is within the noise, so I dropped that change. I found no bug, and the target stays missed on a saturated machine.

## The resulting rules in 0.4.0

Each process registers in etcd when it starts, and thereby replaces the previous process of its node ID.

| The starting process | Result |
|---|---|
| Has its data directory and its previous peer address | It registers at once. |
| Has only one of them, and the previous process does not answer | It registers within 1 s. |
| Has neither, and the previous process does not answer | It waits until that process is marked down. It does not wait if it reaches some nodes, but no majority of those that are up. |
| Lacks either, and the previous process answers on its peer port | It is refused. Give it an unused ID, or stop the other process. |
| Has the data directory of a node that was removed | It is refused. To add the node again, empty the directory. |
| Is of an earlier release than the slot map | It logs that it cannot read the slot map, and never registers. |

A refused process exits with status 78, after which the systemd unit does not restart it. A process that was
replaced while it was paused or cut off exits once it learns of that.
