# The CPU cost of reads from a saturated device

## Problem

Uniform lookups from flash kept the cores polling for a device that could go no faster. Sleeping whenever several disk
operations are in flight was rejected in [read-throughput.md](read-throughput.md), because a copy or scan would then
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

## Tiered lookups with small nodes

With 137 MiB, the index takes 56 MiB and the cache only 12 MiB; the rest is the process and the budgets for requests,
links and logs. So 66% of the distinct keys hit, against 80% at full size, and 150 k lookups/s need about 43 k reads/s
instead of 25 k. The miss of the short `ranking_tiered` case is thus one of fixed overhead, which was not reduced.
Sleeping did not measurably change its p99. Directly after 2 s of peak load that was 6.8, 9.2 and 10.3 ms before, and
7.7, 18.5 and 4.3 ms after.
