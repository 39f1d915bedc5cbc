# Moving connections by measured time

## Problem

Cores compared the bytes that their connections had copied, every 500 ms, and each used the others' figures from their
last ticks. That ignored the work of a partition's owner, and took 1.3 to 2.8 s to settle. A connection could move only after
its requests had finished within the receive, so writers and readers of flash never moved.

## Choice

Every 50 ms, at the same time, each core reads the time that all cores have spent on reads and commits. The k-th busiest
gives connections to the k-th idlest. A connection moves before it starts new requests, and takes their bytes along.
At first a new connection still went to the core with the fewest: its load is unknown, and a burst of them would all pick the idlest.

Three 2-core nodes ran the main job at 600 k lookups/s, about 20% busy, which is what one generator thread could offer. Each
cell is the range of the busiest core over its node's mean, on the worst node, in 16 intervals of 250 ms from two runs. The
first interval begins with the load.

| Lookup connections per node | Skew | Before | After |
|---|---|---|---|
| 6 | None | 1.11-1.34 | 1.03-1.19 |
| 7 | None | 1.04-1.27 | 1.02-1.10 |
| 6 | 30% on one core's partition | 1.11-1.44 | 1.01-1.15 |
| 7 | 30% on one core's partition | 1.04-1.27 | 1.03-1.10 |

One interval of 64 exceeded 1.15. A node moved 6 to 14 connections per second, mostly in response to noise. Saturated nodes
and nodes of more cores were not measured.

## What failed

The first version took a connection's load to be the time of its receives. Its sends and completions were missing, so in the
unit test two connections changed cores eight times. The time is now scaled up to the core's time in reads, by 1.25 at least.

## New connections

By count alone, a core with one heavy connection, or a [write core](dedicated-cores.md) that had given its readers away, got every new
connection. `ConnectionPlacer` now chooses by count only among the cores within ten points of the lowest utilization. It adds a
connection's mean load for each one that it places, so a burst spreads. Its effect was not timed: in a steady load, the moves hide it.

## Saturated nodes

Three 2-core nodes served 900 k lookups/s per core and as many updates as fit. One run switched the variants every 130 ms, 21 times each.
Cells are the change in the rate of updates in three runs, each with a standard error of 5 to 9%.

| Variant | Change, % |
|---|---|
| Move from a gap of 4% instead of 12% | +3, -6, -5 |
| The same, with a tick of 10 ms | +7, -4, -5 |

Neither was kept. The imbalance that limits the main job is [between nodes](../../measurements/cluster/main-job-limits.md#the-gap-between-cost-and-rate).
