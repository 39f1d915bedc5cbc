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

Under a hypervisor, a one-key call also sends a [probe](../../../docs/clocks.md#witnesses) to a witness: 99 to 103 probes per 100 gets. That
doubles the messages of `single_get` and `fleet_machine`, and no change in the node can halve a cost that is mostly the kernel's. A message of
the real fleet belongs to a batch, which needs no probe.

A batched lookup was not made cheaper. Three fifths of a message of 29 keys are [the kernel's](read-throughput.md#a-third-pass-the-messages-of-the-main-job), so
I expected one message per batch, to any replica, to halve the cost. On three nodes it needs a probe, though: 3.06 messages per 100 keys
became 1.1 and 1.2 probes. Beside the updates of the main job, 4.4 of each 100 keys were then held for a commit, against 0.02 at leaders.
So nearly every batch would wait, and leaders remain the default there.
