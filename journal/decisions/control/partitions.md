# Slots with two voters beyond a partition

## Problem

When two of five nodes lost two or three of the others, 3,276 slots stopped for the whole 15 to 20 s, although each
had two replicas that reached each other and etcd. The controller marks one side down, and builds configurations
only from nodes that are up.

## Options

| Option | Result |
|---|---|
| Give the controller a connectivity graph, and let it choose connected pairs | Rejected on paper. In a clean split it hears nothing from the other side, not even the request to activate. |
| One controller per side | Rejected on paper. Each would mark the other side down, without end. |
| A down voter commits a configuration of itself and a voter that it hears, and activates it | Chosen. It changes no node state, and safety already rests on etcd's compare-and-swap alone. |

The controller leaves such a pair alone until one of the two is up again. A pair replaces only a configuration that is
a second old, so that two pairs with a common bridge node cannot keep interrupting each other's lease wait.

Five real nodes under load, one run each: the slowest request took 1.2 s in a split and 1.6 s in a bridge partition.

The first unit test failed on 12 nodes because its stub of replication activated configurations across the cut,
which real voters cannot do. Polling etcd whenever the controller was silent also raised the requests to a full etcd
above their bound (267 against 250), so a node now polls only while etcd is available.

## Rejoining

With 30% packet loss a node was marked down three times in 30 s, since its rejoin delay grew only with each marking.
It now doubles with every gap in the node's heartbeats, also those before the first marking, up to 6.4 s.

The simulator also showed a deadlock: the only peer of the last live node died, so that node heard nobody and
suspected nobody, while the others could not rejoin without hearing the dead one. A node now also watches its
nearest neighbors if they are marked down.

## A forced recovery beside a serving pair

`status` shows a pair's slots as unavailable, so an operator might run `force-recover`. That would have discarded the
pair's acknowledged writes, and the pair would have gone on accepting more until it next read etcd.

| Option | Result |
|---|---|
| Probe the lost voters from the node that runs the command | Rejected on paper. That node is on the wrong side of the partition. |
| A "partitioned" mark in the map, which the pair sets | Rejected on paper. Nobody clears it when the pair dies, and `status` would then call a stopped slot degraded. |
| A node that is not up, or any node that hears it, keeps changing a key in etcd; the command compares two reads | Chosen. It writes only while a slot seems to need recovery. |

A pair that reaches neither etcd nor a node that does cannot be told from a dead one.

The controller used to leave a pending pair alone for ever, so a pair that died before its activation stopped a slot
whose old leader was alive. Replacing the pair at once would make the two sides replace each other's configurations, so it
has 8 s, which is enough for an activation at etcd round trips of 1.6 s.
