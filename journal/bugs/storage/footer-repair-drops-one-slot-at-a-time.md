# The repair of corrupt footers took over a minute on a partition that was 78% full

**Found by** an independent model tester of the storage engine, who truncated a file while its node served. Release 0.2.0 did not finish in 20 minutes. After the first
fix it took 56 to 65 s, with two voters for every slot, while a restart rebuilds the same data in about 10 s.

**Cause.** A segment with a corrupt footer is freed only once no replica from before the damage remains. Without room for a second copy, all must therefore be dropped
before any is copied. Each was dropped only when its own copy was refused, about 170 slots per second.

**Fix.** The first refusal for that cause evicts every damaged replica of the partition. Each is dropped under the existing rule: once no configuration names it, and while
all voters of its slot are live. The same case then took 17 s on a busy machine.

**Cost.** None: the same replicas were dropped before.

**Test.** `ReplicaDisposalTest.RefusalBesideDamagedSegmentsEvictsEveryDamagedReplica`.

## Memory during the repair

Nodes of 128 MiB peaked at 131 MiB before this fix and at 129 MiB with it, from 117 MiB at rest. Testers had seen up to 138 MiB. At the peak of the damaged node, heaptrack
showed 7 MB of slot maps, 2.1 MB for the repairer's state of 16,384 slots, and 1.3 MB of the log writer's queues. Slots leave and rejoin one by one, so a map has thousands of
ranges, and several versions are in use at once. The peers hold those maps too. The fixed overhead of 20 MiB assumes a compact map.

This is open. A larger overhead would come out of the index, and a small node that is full might then not restart. The map needs a smaller representation in memory.

The recall of a larger loan held. Nodes of 640 MiB had lent 53 MiB, and met 300 connections with requests of 1 MiB and maximal `MGET`s. One loan fell to 29 MiB, the peak was
628 MiB, and no answer was wrong.
