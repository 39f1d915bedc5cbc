# Dedicating cores to writes

## Problem

A model of the write path had its best peak, 1.45 against 1.13 M lookups/s per core, when one core of each node did all writes and
the other all reads. Commits and sends are then twice as large, and each core's caches hold one kind of data.

## The two sides

Only the owner of a partition writes it, so a node with half as many partitions as cores dedicates cores to writes. The
[balancer](connection-balancing.md) then moves the readers away from them. It leaves them as many readers as fit, and lets the other cores parse
puts, so the split follows the mix of the load. With the balancer off, the write cores were 90 to 100% busy and the others 46 to 59%, and half of
the updates were not served.

The main job ran on three nodes of an otherwise idle 32-vCPU VM, with 2 M keys, 16 generator threads and a running cleaner. Both clusters were up on the
same CPUs and took turns every second. Cells are medians and ranges of nine closed-loop trials, in thousands per second and core. The
lowest trials had steal time or a stalled disk. "Spaced" has the [longer intervals](scheduler.md#spacing-by-utilization), which there also
applied to a write core without reads.

| Cores per node | Load | Shared | Dedicated |
|---|---|---|---|
| 2 | Main job | 691 (496-749) | 624 (271-778) |
| 2 | Main job, spaced | 715 (498-792) | 740 (412-959) |
| 4 | Main job | 622 (525-702) | 612 (107-781) |
| 4 | Main job, spaced | 674 (113-786) | 660 (578-900) |
| 4 | Only puts, six trials | 61 (56-70) | 42 (33-43) |

An earlier comparison at 2 cores started a new cluster of 3 M keys for each run:

| | Shared | Dedicated |
|---|---|---|
| Main job | 647, 678, 766 | 704, 880, 844 |
| Update p99 at 500 k per core, ms | 8, 7, 8 | 58, 4, 15 |
| Update p99 at 650 k per core, ms | 1,091, 350, 14 | 1,007, 8, 327 |
| Only puts | 73, 92, 86 | 46, 66, 65 |

I took its 10 to 30% for a gain. It did not survive the quicker alternation: the host's speed drifts by as much within a minute.

## Choice

Cores stay shared. Dedication makes a lookup about 6% cheaper, and its peak is the same within the noise. It loses a third of the peak
of puts. A write core that the host slows down has no readers to give away, and the partition count cannot be raised later.
A deployment with few puts can still choose it with `partitions`.
