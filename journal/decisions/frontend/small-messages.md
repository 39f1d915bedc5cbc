# One task per small message

## Problem

A cached get took three tasks: the socket's readiness, the receive, and a service of the stream after the reply was already sent. Two of them
went through a binary heap, as did each zero-delay timer. By the code, the get read the clock eight times. An earlier profile at the peak
gave the clock 4% and the heap 3%.

## Changes

| Change | Saves per get |
|---|---|
| Jobs and zero-delay timers are in intrusive FIFO lists. | Four heap operations |
| A poll queues the ready sockets before it reads the clock. | One task and one clock read |
| The service after a flushed reply runs in the receive's task. | The same |
| A frame's deadline is compared with the time of its receive. | One clock read |

Five clock reads remain: the poll, the arrival, the latency histogram, the connection balancer and the end of the task.

One client read one key at a time in `lease` mode, on a **busy** machine, in three alternating runs. Only the count of tasks is exact. The
changes were not timed separately, and the builds also differ in others.

| | Release 0.3.0 | With the changes |
|---|---|---|
| Tasks per get | 3.00, 3.00, 3.01 | 1.01, 1.01, 1.03 |
| Busy us per get | 10.7, 11.6, 11.0 | 9.3, 11.0, 9.0 |
| p50, us | 17.4, 18.0, 17.8 | 13.5, 17.9, 13.1 |

## What remains

Under a hypervisor, a one-key call also sends a [probe](../clocks/joint-pauses.md) to a witness: 99 to 103 probes per 100 gets. That
doubles the messages of `single_get` and `fleet_machine`, and no change in the node can halve a cost that is mostly the kernel's. A message of
the real fleet belongs to a batch, which needs no probe.

A batched lookup was not made cheaper. Three fifths of a message of 29 keys are [the kernel's](read-throughput.md#a-third-pass-the-messages-of-the-main-job), so
I expected one message per batch, to any replica, to halve the cost. On three nodes it needs a probe, though: 3.06 messages per 100 keys
became 1.1 and 1.2 probes. Beside the updates of the main job, 4.4 of each 100 keys were then held for a commit, against 0.02 at leaders.
So nearly every batch would wait, and leaders remain the default there.

`read_costs --size-divisor 3 --trial-seconds 1.5` confirmed that on an idle 32-vCPU VM, with three 2-core nodes. These are two runs, without a baseline.

| Load | M keys/s | Busy us per key | p50, us | p99, us |
|---|---|---|---|---|
| Batches at 3 M/s | 2.99, 2.97 | 0.64, 0.62 | 81, 81 | 212, 219 |
| The same to the fewest nodes | 3.00, 2.98 | 0.64, 0.57 | 102, 93 | 272, 226 |
| Main job at 4.2 M/s | 3.74, 4.20 | 1.60, 1.41 | 51,905, 979 | 817,889, 58,720 |
| Its peak | 4.61, 4.40 | 1.21, 1.28 | 397, 416 | 8,323, 7,012 |
| The same to the fewest nodes | 3.23, 2.66 | 1.68, 2.13 | 2,933, 3,686 | 6,652, 8,159 |
| Single get | 0.04, 0.04 | 22.7, 21.2 | 23.3, 22.5 | 45, 45 |
| Peak of single keys | 0.22, 0.21 | 27.1, 28.1 | 3,031, 3,391 | 12,583, 10,813 |

The p99 at the main job's peak was [0.42 to 0.65 ms](../../measurements/cluster/main-job-limits.md) in earlier runs. Why it is 7 to 8 ms here is not
explained. The untested guess is that hedged reads wait at saturated followers.
