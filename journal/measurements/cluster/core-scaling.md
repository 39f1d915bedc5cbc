# Comparing a large node with one-core nodes

## Problem

A node of 4 cores served 80% of four times one core's rate. That does not show a loss in the node, because on this host
[any busy vCPU slows the others](main-job-limits.md#the-gap-between-cost-and-rate).

## Method

The case `core_scaling` runs both layouts on the same CPUs in turn, with equal keys per message and connections per core. Its main figure is
the ratio of busy time per key at one rate. A ratio of peaks needs more generator threads than server cores: with two threads for six cores,
the generator was 90 to 96% busy, and the peaks were its own.

## Results

An 8-vCPU VM; medians of alternating trials of 1 s.

| Layout | Load | Busy us per key | The same on one-core nodes | Efficiency |
|---|---|---|---|---|
| 3 nodes of 2 cores against 6 of one; three trials at 167 k/s per core | Uniform lookups | 0.74 | 0.77 | 1.04 |
| | Zipf lookups | 0.70 | 0.75 | 1.08 |
| | Main job | 1.61 | 1.61 | 1.00 |
| The slots of one node of 4 cores against 4 nodes of one; five trials at 350 k/s per core | Uniform lookups | 0.69 (0.64-0.73) | 0.67 (0.57-0.71) | 0.97 |
| | Zipf lookups | 0.60 (0.51-0.67) | 0.63 (0.60-0.68) | 1.04 |

The second layout had 0.04 to 0.36 s of steal time per trial. The case's full sizes, 3 nodes of 4 and of 8 cores, need a larger machine and have not run.
