# The extra time of many tables, and of asyncio

Except in the last section, the figures are medians in us from a busy machine: three 1-core nodes, and the caller with its threads on one CPU. The versions alternated twice.

## Many tables

Four rows of each of 26 tables took 1.44 times as long as 104 rows of one, although both are three messages. Preparing the call took 25 us, mostly
to allocate and export one array per table.

| | Before | After |
|---|---|---|
| Preparing the call | 24.9, 26.5 | 12.2, 11.7 |
| The same, with building its result | 32.0, 36.4 | 25.7, 24.8 |
| The whole call, over that for one table | 1.44, 1.44 | 1.27, 1.28 |

Small requests of one dtype and dimension now share an array, and their results are views of it. An `int64` array also skips `convert_ids()`.
These two were measured only together. Tables that all differ in their dimension still get an array each.

NumPy's C API would create the views faster. It was not used, because the wrapper of it in pybind11 2.10 does not support NumPy 2.

## asyncio

A call of 104 rows took 276 and 292 us, against 67 and 75 for the synchronous client. The event loop polls for `spin_duration`, 200 us, and on one CPU
the thread that receives the reply waited that long for its turn. With `sched_yield()` in that loop, the call takes 100 and 99 us, against 79 and 73.

Receiving on the event loop's thread would also save two context switches. But a call would then make no progress while another task computes, so it was not built.

## On an idle machine

In three runs of `multi_table` on a 32-vCPU VM, 26 tables took 1.21, 1.31 and 1.26 times one table's time with 4 rows each, and 1.07, 1.11 and 1.03 times with 500.
There the caller has several CPUs, and asyncio still added 34 to 52 us to the small call, and 1.6 to 2.1 ms to the large one. The latter was not profiled.
