# The CPU cost of reads from a saturated device

## Problem

Uniform lookups from flash kept the cores polling for a device that could go no faster. Sleeping whenever several disk
operations are in flight was rejected in [read-throughput.md](../frontend/read-throughput.md), because a copy or scan would then
delay cached reads.

## Options

Three 2-core nodes share one virtio queue of an idle VM; 2 M keys, 137 MiB per node; three runs of 0.8 s. The roofline
is fio's best setting, 164 to 176 k reads/s.

| Change | k reads/s | k lookups per CPU second |
|---|---|---|
| None | 104, 102, 109 | 23, 25, 24 |
| Refill the device 16 reads at a time | 105, 108, 104 | 19, 19, 19 |
| Sleep from 16 operations in flight | 99, 113, 105 | 30, 35, 32 |
| Both | 97, 106, 105 | 35, 41, 38 |
| Both, and wake after half of them or 200 us | 105, 115, 105 | 41, 46, 40 |
| The same with 500 us, a depth of 160 and refills of 32 | 109, 113, 120 | 39, 39, 38 |

The guess that fewer notifications of the device would raise its rate was wrong. The chosen variant takes its signal
from the I/O scheduler, so background reads never trigger it: a loop sleeps only while its lookups queue for the device,
until half of those in flight have completed, or for 200 us. On another VM:

| | k reads/s | k lookups per CPU second |
|---|---|---|
| Unchanged | 95, 91, 109 | 21, 20, 24 |
| **Chosen** | 94, 98, 102 | 32, 33, 31 |
| With a depth of 64 | 96, 98, 97 | 36, 35, 34 |
| With a depth of 192 | 103, 102, 83 | 34, 38, 33 |

That is 1.5 times as many lookups per CPU second, and the same rate. Both targets remain missed: no depth comes near 85%
of fio, and three times Kvrocks would be 66 k. Refills of 16 on top of the chosen variant may gain a quarter more, and
were not measured. In a profile of the fifth row on a busy VM, the kernel has over half of the time: 16% in context
switches and 12% in spin locks.

## Whole physical sectors

A lookup read the 512-byte sectors of its record, about 1 KiB, while the roofline was fio with 4 KiB. The assumption that a smaller
read cannot be slower was wrong. On a virtio disk with 4 KiB physical sectors, six fio jobs of depth 16 made 117 and 116 k reads/s of
1 KiB, and 139 and 130 k of 4 KiB. The read buffers were whole pages already. Two alternating runs with 8 M keys on an 8-vCPU VM, in k reads/s:

| Change | 8 batches in flight | 32 in flight |
|---|---|---|
| None | 96, 104 | 96, 99 |
| **Reads aligned to 4 KiB** | 116, 111 | 119, 126 |
| Also a target latency of 1 ms instead of 2 | 109, 115 | 103, 102 |
| Also 1.25 ms, and refills from 70% of the depth | 89, 111 | 103, 105 |
| Also 2 ms, and refills from 50% | 102, 113 | 116, 122 |

## Saturation by other cores

At the peak the cores were busy for a fifth of the time, but used 4 to 5 of 6 CPUs. A core slept only while its own lookups queued, and
a closed loop's backlog gathers on the slowest core. A core now also sleeps while the mean of its last 256 lookups exceeds twice the
latency limit. Three 1-core nodes; the median and range of five alternating runs of 1 s:

| Threshold | k reads/s | CPUs in use |
|---|---|---|
| None | 122 (102-142) | 2.36 (2.26-2.52) |
| **Twice the limit** | 116 (99-156) | 1.85 (1.70-1.92) |
| The limit, which one burst of a batch can reach | 121 (103-124) | 1.83 (1.59-1.89) |

## Against fio, with both changes

Three 2-core nodes of 549 MiB with 8 M keys, on the 8-vCPU VM. The rows of each group alternated, in runs of 2 s.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Uniform lookups, k reads/s | 114 | 125 | 110 |
| CPUs in use; 4.5 and 4.7 before | 3.6 | 3.7 | 3.5 |
| fio with six jobs of depth 16 | 114 | 124 | 146 |
| fio with one job of depth 128 | 154 | 128 | 124 |
| The main job at 250 k lookups/s, p99 in us | 1,004 | 1,786 | 1,024 |
| fio with bursts of 12 reads at its read rate | 889 | 1,221 | 1,303 |

That is 74 to 98% of fio's better setting, so 85% is not reliably met. The device's own p99 accounts for the miss of 1 ms at 250 k
lookups/s. Minutes earlier, with 2.1 s of steal time in 25 s, the same load had 3.6, 9.8 and 1.1 ms, and 150 k lookups/s had 1.8 to 3.2 ms.

With 20 times more data than memory, the main job peaked at 440, 446 and 425 k lookups/s with a hit ratio of 0.75, and Kvrocks with the
same total memory at 52, 51 and 86 k. The full `ranking_deep` did not fit that VM's disk, so these are 5 M rows of 1.1 KB and
274 MiB per node. Each system ran its three trials in a row.

## Tiered lookups with small nodes

With 137 MiB, the index takes 56 MiB and the cache only 12 MiB; the rest is the process and the budgets for requests,
links and logs. So 66% of the distinct keys hit, against 80% at full size, and 150 k lookups/s need about 43 k reads/s
instead of 25 k. The miss of the short `ranking_tiered` case is thus one of fixed overhead, which was not reduced.
Sleeping did not measurably change its p99. Directly after 2 s of peak load that was 6.8, 9.2 and 10.3 ms before, and
7.7, 18.5 and 4.3 ms after.
