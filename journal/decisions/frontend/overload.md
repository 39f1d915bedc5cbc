# A share for writes in a saturated loop

[scheduler.md](scheduler.md) has replaced this design.

## Problem

At twice the main job's peak, updates fell to 4 to 29% of their peak rate in the first runs.
`WritePacer` was the first suspect, but it
allows 4 entries per lookup and the job needs 0.2. The cause is the event loop: reads got 100 us for every 10 us of
background work, and readers with a backlog shared one FIFO with the peer connections.

`INFO` showed how that spreads. The busiest node took 17 k writes per second and the others 70 k each, with their
`voter_lag_entries` growing by 16 k. Acknowledgments for the busiest node wait behind the others' appends, so its
writes took up to 1 s, and every batch waits for it. The profile is flat: the largest symbol is the kernel's zeroing
of socket pages, at 9%.

The roofline is CPU time. At the peak of 4 M lookups/s the cores serve both kinds, so 80% of both fits if time is
divided as it is there. Twice the lookups leave almost none.

## Options

Three 2-core nodes, 750 k keys, an otherwise idle 32-vCPU VM, three alternating runs, every answer verified. Rates under
overload are relative to the closed-loop peak.

The first attempt lengthened the poll interval while background work was owed time. It was not enough:

| Weight, poll interval | Lookups | Updates |
|---|---|---|
| Unchanged | 1.22, 1.47, 1.86 | 0.04, 0.05, 0.06 |
| 1, 50 us | 2.01, 1.99, 1.95 | 0.13, 0.63, 0.09 |
| 1, 200 us | 2.02, 2.01, 1.99 | 0.16, 0.15, 0.07 |
| 2, 400 us | 1.99, 2.02, 2.01 | 0.32, 0.15, 0.26 |
| 2, 1 ms | 1.94, 2.00, 1.99 | 0.25, 0.15, 0.37 |

It also delays the completions that writes need. `BackgroundShare` instead keeps polling, and puts the input of urgent
streams in a queue of its own, which waits while background work is owed time. The second guess was that the kernel's
buffers (up to 36 MiB per peer connection) cause the wait; `SO_SNDBUF` and `SO_RCVBUF` of 256 KiB tested that.

| Change | Lookups | Updates | At 2.4 M/s: lookup p99, us | At 3.4 M/s: lookup p99, ms | Update p99 there, ms |
|---|---|---|---|---|---|
| None | 1.41, 2.01, 1.97 | 0.20, 0.66, 0.41 | 1,269, 430, 303 | 147, 2.7, 0.45 | 884, 775, 23 |
| Small buffers | 1.74, 2.00, 1.99 | 0.14, 0.24, 0.24 | 428, 350, 260 | 0.62, 0.68, 0.35 | 612, 583, 10 |
| Share: weight 2, threshold 4 ms | 0.76, 0.86, 0.95 | 0.68, 1.03, 0.89 | 897, 342, 280 | 5.9, 7.5, 1.2 | 18, 15, 9 |
| Both | 0.90, 0.88, 0.89 | 0.96, 0.99, 0.66 | 446, 397, 272 | 7.6, 30, 6.2 | 196, 11, 11 |

Small buffers did not help updates under overload and would limit a link with a long round trip, so they were not kept.

The share works, but a threshold of 4 ms also defers reads in the short busy periods just below saturation. So the
threshold is 100 ms, which is 50 ms of reads without one idle round. That value was measured only on a busy VM with a
generator of 7 threads, 375 k keys and logs on tmpfs, where the peak varied from 2.8 to 4.8 M/s:

| Weight, threshold | Lookups | Updates | Lookup p99 at 60% of the peak, us |
|---|---|---|---|
| No share | 1.77, 0.75 | 1.04 (after the lowest peak), 0.17 | 481 |
| **2, 100 ms** | 0.90, 1.53, 1.02 | 0.86, 1.00, 0.57 | 1,138, 2,047, 827 |
| 1, 50 ms | 1.12, 1.56 | 0.35, 0.71 | 1,875, 618 |

These runs cannot show whether the p99 below saturation is unchanged. In a saturated loop it is not: where lookups used
to stay fast while updates queued without bound, both now queue.

One run of the short `overload` case there, with a saturated generator, served 1.00 of the peak lookups and 0.68 of the
peak updates. Lookups recovered in 0.65 s and updates in 2.85 s, so the 2 s target is still missed. The generator holds
512,000 updates, which take 4 s to drain with half of the peak rate spare; meeting it needs the server to refuse old writes.

## The landed threshold on an idle machine

Commit 348c5b0b, which has the 100 ms threshold, alternated with release 0.1.0 under one generator. The runs had a
quarter of the keys, and trials of 1 s for the main job and 0.5 s for the others. Rates are k keys/s per core.

| | 0.1.0 | 348c5b0b |
|---|---|---|
| `ranking_memory`, p99 <= 1 ms | 89, 372, 373 | 272, 504, 458 |
| Update p99 at that rate, ms | 34, 66, 22 | 16, 9, 27 |
| `ranking_memory`, peak | 342, 389, 428 | 435, 734, 457 |
| `cached_batch`, peak | 2,430, 2,674, 3,672 | 3,664, 3,002, 2,714 |
| Pipelined `GET`, peak | 2,158, 2,533, 2,052 | 2,065, 1,923, 2,487 |
| Pipelined `GET`, p99 <= 1 ms | 1,679, 1,303, 1,975 | 1,153, 1,332, 1,407 |

The main job was faster in each pair, so the feared loss did not appear. These runs compare two releases, and do not
isolate the threshold. Pipelined `GET` does not show the 15% that its parser shortcut gained by itself, and may have become
slower within 1 ms; that needs longer runs.
