# Default cores, partitions and memory

## Problem

A node started one polling thread and one permanent partition per visible processor. On a 64-core machine the target
load is then 470 appends per second and partition, and nearly each is a commit of its own, padded to 4 KiB. In a
container, the threads would exhaust the CPU quota, and `memory` was not compared with the container's limit.

## Partitions

Padding per append, from [write-alignment.md](../storage/write-alignment.md) and, for 7,500/s, from `fleet_machine` with one core
per node:

| Appends/s per partition | Partitions at the target | Padding, bytes | Per machine, MB/s |
|---|---|---|---|
| 470 | 64 | 2,574 | 77 |
| 1,875 | 16 | About 1,100, interpolated | About 33 |
| 5,000 | 6 | 386, on a loaded machine | 12 |
| 7,500 | 4 | 570 to 910 | 17 to 27 |

Four partitions would be 60 to 75% busy at the target, and the count cannot change later. It also bounds the cores that
write and recover. Sixteen keep four times that capacity and lose little to padding. Reads run on any core, so explicit
`cores` above 16 still get 16 partitions.

The interpolated row was wrong: 1,875 appends/s later measured 2,700 to 2,780 bytes ([fleet-machine.md](../../measurements/cluster/fleet-machine.md#commits-and-peer-connections)).
Half as many partitions would save 12% of that padding and a quarter of an update's CPU time, which is half a core of 64. They would also halve the
cores that write and recover, so the default stays.

## Cgroups

| Question | Choice |
|---|---|
| Round the quota up, as language runtimes do | No. Polling threads use all of it, and the control thread then has the whole node throttled in every period. A quarter of a CPU stays free; that margin is a guess, about ten times the measured cost of the control plane. |
| Pin 16 threads on 64 processors | No. Any fixed choice can include the processor that takes the disk's interrupts, and containers on one host would all choose the same. |
| Refuse `memory` at or above the limit | It is lowered with a warning, like `max_connections`, so that a node whose configuration worked before still starts. |
| Derive `memory` from the machine without a cgroup limit | No. Nothing says how much of the machine is the node's. |

The tests use copies of the kernel's files.

## Under a real cgroup

One of three nodes ran without `memory` in cgroups of version 1, on an 8-vCPU VM with Linux 7.3. It loaded 1 M rows (550 MiB),
and then served single keys on 3,000 connections, the main job at 200,000 lookups/s, and the main job at its peak on 1,000
connections. One run each; no answer was wrong, and no allocation reached the limit.

| Quota, limit | Settings | The node chose | Throttled periods | Peak charge, MiB |
|---|---|---|---|---|
| 2.25 CPUs, 512 MiB | None | 2 polling cores, 461 MiB | 0 of 252 | 427 |
| 2 CPUs, 128 MiB | None | 1 polling core, 115 MiB | 0 of 291 | 98 |
| 2 CPUs, 256 MiB | `cores` 2 | No polling, with a warning; 230 MiB | 0 of 260 | 200 |
| 2 CPUs, 256 MiB | `cores` 2, `spin_interval` 1 ms | 230 MiB | 25 of 323 | 199 |

The last row is the control: without the free quarter of a CPU, a polling node is throttled, though in far fewer periods than
"every" one as guessed above. Kernel objects took 5 to 6 MiB of the charge. Version 2 is still tested only with copied files, because
that VM binds both controllers to version 1. Version 2 also charges socket buffers, which version 1 does not.
