# How a loop receives and sends

## Problem

A node of the target fleet has 3,400 client connections and messages of one to five keys, so the cost
per TCP message decides its throughput. A test node has 64 MiB, so a loop should need about 1 MiB.
The expected answer was multishot `recv` with a ring of provided buffers.

## Options

A standalone echo server on one thread: 64-byte requests, 512-byte replies, loopback, three
alternating runs of 0.4 s. The machine is a shared 32-vCPU AMD EPYC VM with Linux 7.3; no thread was
pinned, and round trips fall into two groups, near 10 and 17 us, whatever the option.

| Receive | Task work | Send | Buffers | Round trip p50, us | us per message, 1,000 busy connections |
|---|---|---|---|---|---|
| Multishot recv | `DEFER_TASKRUN` | `send()` | 16 MiB | 17.5, 10.2, 17.2 | 13.5, 13.7, 13.0 |
| Multishot recv | `DEFER_TASKRUN` | `send()` | 512 KiB | 10.9, 10.1, 16.7 | 27.6, 24.1, 28.2 |
| Multishot recv | `DEFER_TASKRUN` | Ring | 16 MiB | 18.7, 19.2, 18.3 | 14.3, 15.1, 12.8 |
| Single-shot recv, `POLL_FIRST` | `DEFER_TASKRUN` | `send()` | 16 MiB | 18.5, 17.8, 11.7 | 15.3, 10.6, 14.3 |
| Multishot poll, `recv()` | Default | `send()` | 16 KiB | 28.3, 44.8, 35.3 | Invalid (1) |
| Multishot poll, `recv()` | `COOP_TASKRUN` | `send()` | 16 KiB | 17.7, 17.3, 17.0 | 14.7, 14.4, 14.1 |
| **Multishot poll, `recv()`** | **`DEFER_TASKRUN`** | **`send()`** | 16 KiB | 17.4, 11.0, 16.8 | 13.2, 13.1, 13.1 |

(1) All three runs stopped at exactly one completion queue of messages, a defect of the benchmark.

- Provided buffers gain nothing measurable: the TCP stack costs far more than the saved syscall.
- With buffers that fit the budget they double the cost. The kernel runs every ready `recv` at once,
  and there were 30 `ENOBUFS` completions per message. Re-arming only as buffers return should cure
  that, but at best it would match the 16 MiB row.
- Sending through the ring gains nothing either, and the kernel would hold the buffer until later.
- The default task-work mode interrupts the polling thread and doubles the round trip.
  `DEFER_TASKRUN` alone saves about 1 us per message over `COOP_TASKRUN`.

## Choice

One edge-triggered multishot poll per socket, then `recv()` into one buffer per loop and `send()`
from pooled buffers. `TASKRUN_FLAG` lets an idle loop poll with a memory load. Pausing input is exact
and needs no cancellation, `ENOBUFS` cannot occur, and a stream can be destroyed at any time because
the kernel holds none of its memory.

The finished loop, alternating with the chosen row's bare server, at a load average of about 10:

| Case | Runtime | Bare server |
|---|---|---|
| Round trip p50, us | 18.4, 17.8, 18.5 | 17.6, 18.4, 18.3 |
| us per message (3,400 connections; bare: 1,000) | 11.3, 15.0, 14.0 | 13.9, 12.9, 13.1 |
| us per 53,000-byte reply, 32 connections | 17.8, 17.9, 18.1 | Not run |

Server and clients together grew by 1.5 MiB with 3,400 connections.

## Memory of a loop

128 KiB to receive, at most 768 KiB of pooled buffers, about 40 KiB of ring, and 128 bytes of task
queue per other loop. Output is a list of buffers, so a backlog is never copied, and one `send()`
takes at most 256 KiB. Nothing here was run on Linux 6.1; only features that 6.1 has are used.
