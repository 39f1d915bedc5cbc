# Reserving space before a replica is placed

## Problem

Four nodes were 79% full and one stayed down. The repair filled two survivors to 100%, and every put was refused
(3 of 3 runs). A drain did the same and never returned. Copies were admitted up to the followers' capacity, which is above
the limit for puts, and each refused copy occupied its sender for a 3 s timeout. The rebalance that ended the
outage then took 225 s instead of 6.

## Options

| Option | Verdict |
|---|---|
| The controller plans with the size of every slot | Rejected without building it. Space is per partition, the sizes are stale when the copy starts, and administration commands plan on any node, which has no load reports. |
| A lower limit for the chunks of a copy | Rejected. Concurrent copies each get part of the way and fail together, and every attempt costs a transfer. |
| The first chunk of a copy carries the size | Rejected. A refusal would still take a turn in the sender's queue, and replay of the log would bypass it. |
| The leader's probe carries the size, and the learner reserves it | Chosen. A refused replica never enters the transfer queue, and only the owner of a partition needs to know its space. |

The price is a byte count per slot, which a write touches only if it changes the size of its key's record.

The same scenario, run once afterwards at a load average of about 100 on 32 processors: the three survivors stopped at 90%,
no put failed, the cluster was healthy 2.3 s after the node's return, and the rebalance took 2.3 s. The last two figures
include the effect of keeping the returned node's replicas, and of a faster transfer queue; neither was measured alone.

## The limit

My first guess was a fixed 90%. That would keep an empty replacement out of a cluster that is 95% full. So a
replica that its slot lacks is also accepted up to the leader's own fill. A tolerance on top of that is unstable:
the receivers of a repair lead each other's slots, and would raise each other's limits in turn until all are full.
Only a cluster of three nodes, which has no repairs, has one.

A learner that dropped its old contents to fit a copy first counted as a new replica, and was then refused above 90%. A unit
test caught that. It now keeps its higher limit.

A refused drain used to stay in the map for ever, because a draining voter was never chosen again. It is now
the last choice.

## Large records

With values of 100 kB to 1 MiB and 2 MiB segments, nodes ran out of segments at 88 to 92% of their reported capacity,
in no particular order, and 2 or 3 slots lost a voter. A record of size s fails to fit at the end of a segment of size S
with probability s / S and then wastes s / 2 on average, so it is now charged s * s / 2S more. Followers do not count that
estimate, which gives them a margin that grows with the records. The same run now refuses puts at 100% on all three nodes,
and all slots stay healthy (one run). The worst-case charge, s * S / (S - s), would have halved the capacity for 1 MiB values.

## A copy that does not fit beside the old contents

[full-nodes.md](full-nodes.md) rejected dropping the contents of a node that a configuration names. One case is safe. If a
voter's log lacks a committed position, both other voters have made that position durable, and with it every committed entry
of this voter. Each seal includes one of them. The cost is that a cold start no longer counts this voter as up to date, so it
is the last resort, for a slot that is unavailable anyway.

The rule was then narrowed twice. A voter that the pending configuration omits blocks nothing, but dropped its contents too.
And the argument covers seals, not a second lost disk: with one voter dead, the drop left the whole slot on one disk, where a
forced recovery would otherwise have lost only the latest writes. The contents now stay while an active voter is down. The price is
that such a slot is unavailable until that voter returns or is replaced, or another node has room.

The simulator then showed that the cost for a cold start was real (1 of 85,000 seeds). An active voter dropped its contents, another
lost its disk 0.2 s later, and the third restarted. Only one log was up to date, so the seal never completed, although only one
disk had failed. An active voter therefore keeps its contents again, and only a voter of the pending configuration alone drops them.

The simulator no longer raises any limit. In 2,000 seeds whose odds were changed so that most overfill one to three slots,
the new rule applied 15 times and no slot stayed unavailable. The old failure took about 5,000 such seeds, so that is weak evidence.

In seed 8564, an active voter returned with an empty disk and replayed two thirds of a slot that filled its partition. The next entry
had been cleaned, and the copy did not fit beside what it had to keep. An empty follower now gets a slot of over a quarter of a
partition as a copy from the start.

An empty spare can replace such a voter, but it refused a slot that would fill it to 99.9%, because the active configuration still
named three voters. It now accepts a slot that awaits a full voter up to the whole limit. That fixed one of three such seeds.
In the other two, the voter never counted as full, because each aborted copy freed its space; its refusals now count.
Without a spare, the slot stays unavailable until an operator adds a node or raises `disk`.

## A node that returns after its repair has begun

It deleted 1.56 M keys within 3 s while 15,878 slots had two copies, because the map no longer named it. It now keeps a
replica until the slot has three live voters. To give the slots back, the node could report what it holds, but the
replaced learner would then report its partial replica too, and the two would alternate. The controller remembers the
slots of each repair instead. A new controller has forgotten them; the repair then simply completes.

## One rule for a copy that does not fit

Two special cases had grown around the ban on an active voter's drop: an empty follower got a large slot as a copy from the
start, and a spare used its whole limit for a slot that awaited a full voter. Without a spare, the slot still stayed unavailable.
The ban existed only because a cold start could not tell a dropped replica from a lost disk.

| Option | Verdict |
|---|---|
| Rewrite the active configuration without the voter | Rejected on paper. If the voter lacks a commit because its disk is old, the remaining follower may lack it too, and would seal alone. |
| Remember the drop in memory | Rejected on paper. A cold start is exactly when that memory is gone. |
| Install an empty copy at sequence 0 of the log's epoch | Chosen. It needs no new format. |

Such a *placeholder* counts as up to date in a cold start, like the lagging log that it replaces: in both cases the other two
voters hold every commit. It is never adopted, and a cold start needs one up-to-date log with contents. So there is one rule:
a replica that lacks a commit and has no room drops its contents and gets a copy, a voter only as the last resort. Both special cases are
gone. A spare now counts the voters of the latest configuration, which covers the second one.

The price is a larger loss if two disks fail: a forced recovery from a placeholder gives an empty slot instead of an old one. So
the contents still stay while a voter is down.
