# Keeping slots available on full nodes

## Problem

At commit e1a302b, 22 of 105,000 seeds left a slot unreadable. All overfilled three equal nodes. In the
six that were examined, the second of two pending voters had no room for its copy. An activation needs
that voter, and a delete needs the activation.

## Options

| Option | Verdict |
|---|---|
| A pending voter drops its old contents | Rejected. If the active configuration names it, a seal may need its log. One rule for all named nodes is easier to trust. |
| Serve gets and deletes from one replica | Rejected. It gives up two-replica durability, and leases need a second voter. |
| Reserve a slot's size on every disk | A hash tag makes a slot's size unbounded. |
| The blocking node gives up other replicas | Chosen. |
| A learner that has caught up replaces the blocking voter | Chosen too. A learner may drop its own old contents. |

Each refused entry or copy evicts one replica of the same partition: a learner if there is one, or else
one of three voters. That voter takes the path of a damaged one, so the controller removes it before it
drops anything. A slot with a pending configuration or a failed voter is left alone, since a forced
recovery could need the replica. Learners are refused for a second after each eviction, or they would take
the space back. The cost is that some slots have two replicas until there is room.

Both changes went in together, so neither was measured alone. With them, no seed of the same 105,000
left a slot unreadable.

## What the wider scenario found

Overfilled runs again use 3 to 6 unequal nodes and 1 to 12 slots, and other runs fill the index.

| Finding | Failed seeds | Fix |
|---|---|---|
| Each node's own uncommitted puts reserved all free index memory, so each refused the others' puts. Nothing committed, and deletes waited behind them. | 25 of 22,500 | A leader counts the reservations four times. |
| A full learner replayed puts from the retained log and never reached their deletes. | 3 of 210,000 | It drops its contents and asks for a copy. Asking without dropping passed the three seeds, but looped in a unit test that retains the whole log. |
| A pending slot stayed unavailable on a full node that had replicas to spare. | 1 of 210,000 | A refusal for a backlog also evicts if the partition is full. The cause is inferred: the seed no longer reproduced once other commits had landed. |
| A pending leader fetched uncommitted puts, whose reservations filled its index. That counted as a backlog, and the index as not full, so nothing was evicted (seed 757065 at 61de56f0). | 1 of 800,000 | For a voter that blocks an activation, such an index is full. |
| A hot slot that a node followed reserved all of its nearly full index, and the node's own puts timed out. | 1 of 2,242 with a hot slot | A leader counts only its own reservations four times. Another such seed then failed, because followed overwrites are admitted beyond the limit. A known overwrite now reserves nothing. |
| A full follower carried its uncommitted entries for ever. The marks after each carry opened a new segment, which allowed the next carry, and the commits waited behind a put that waited for that work. | 1 of 12,616 that overfill the disks | Those marks count as part of the carry. |
| Read errors marked most segments as damaged, and puts failed with `DISKFULL` far below the limit. | 2 of 105,000 | Those puts wait for the repair. |

Seed 181 at e3a140e was a damaged learner whose copy did not fit beside its old contents. It passes there
with only commit 42505d7 added.

## Retargeting a replica that does not fit

Eviction cannot help a node that is too small, while a fourth node may be empty. A "full" flag in the map would let
`rebalance` plan around it, but release 0.1.0 refuses another field. So the controller reacts instead: a node
that is no active voter reports each refusal, and after 2 s of them the replica is retargeted. A migration goes
back to the voter that it was to replace. A slot that still serves never moves to another full node, or the
replicas of a full cluster would circulate for ever; an unavailable one tries every node that has not refused
such a slot. `test_node_sizes.py` has both cases on real processes.

## Full file systems

With all three file systems full, a node that was down for 5 s under puts and deletes took 36 to 107 s to rejoin. It was promoted
and removed again for thousands of slots, and a put waited up to 9 s. The capacity's margins for the cleaner and for followers were
computed from `disk` alone, so leaders used every byte that a delete freed. While a file cannot grow, the leaders' capacity is now
computed from its present size. Three alternating pairs of runs on 200 MiB of tmpfs per node, beside a simulator at low priority:

| | Before | After |
|---|---|---|
| Until settled | 67, 46 and 36 s | 3.2 s each |
| Lookup p99 meanwhile | 315, 275 and 152 ms | 7.7, 7.3 and 7.6 ms |
| Keys that fit | About 331,000 | 311,200 |

## What remains

[space-reservation.md](space-reservation.md) later solved the first and the last of these.

- A named node cannot replace a slot that takes more than about half of its partition. If no other node can
  hold the slot, an operator must raise a limit. The simulator does so in runs of at most three slots: 3 times
  in 300,000 seeds.
- `rebalance` plans equal shares for unequal disks.
- A third voter that is full falls behind, and is removed only once the retained log no longer reaches back.
- Large records leave unusable space at the end of each segment, which the capacity does not count. The
  simulator's values are too small to show that.

## The resulting rules in 0.4.0

`rebalance`, `drain` and repairs plan equal shares, whatever the nodes' sizes. Before a node receives
any of a replica, it reserves disk space and index memory for all of it. It refuses the replica if its
partition would then exceed the following share of the limit at which puts are refused.

| Replica | Accepted up to |
|---|---|
| One that moves between live nodes | 90%, which leaves room for writes. |
| One that a slot lacks | 90%, or the share that the slot's leader uses if that is higher. |
| One that a slot lacks, if the node already has part of it or the leader is full | The whole limit. |

After 2 s of refusals, the controller gives the replica to another node, preferably one that is less than
80% full, or leaves it where it was. The command then exits 1 and names each node that got fewer replicas than
planned, or that could not be drained. Add a node or raise `disk` or `memory`, and repeat the command.

If no node has room for a repair, the slot continues with two voters until one has. The refusing node logs
`no room for a replica`.

If a slot is unavailable until a full node has stored it, that node makes room in this order:

1. It drops its learners of other slots.
2. It leaves slots that have two other voters. It never leaves a slot that has only one.
3. It drops its outdated contents of that slot, unless one of its voters is down, a `force-recover` is in progress, or they may be of a
   configuration that `restore-metadata` has replaced.

If that is not enough, the slot stays unavailable until you raise `disk` or `memory`, add a node, or delete keys of the node's
other slots.
