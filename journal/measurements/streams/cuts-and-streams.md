# The speed and the cost of cuts and change streams

## Cuts at 200 nodes

`streams_simulation_test --gtest_also_run_disabled_tests --gtest_filter='*200Nodes'` simulates 200 nodes with one slot each, one seed, and 20 to 300 us of network delay.
Each slot has a writer and a reader that pause for 10 ms. Simulated tasks take no time, so this shows the protocol, and not the scheduling noise of real machines.
The delays apply to each hold and release for the slow node.

| One node | Successful attempts | Slowest write |
|---|---|---|
| Healthy | 30 of 30, in 4.9 ms each | 13 ms |
| 5 ms late | 30 of 30 | 13 ms |
| 8 ms late | 30 of 30 | 13 ms |
| 0 to 50 ms late, uniformly | 6 of 35, or a cut every 1.3 s | 21 ms |
| Always 20 ms late | **0 of 36** | 22 ms |
| Runs for 30 ms of every 100 | 30 of 30 | 71 ms, which is that node's pause |

The last row probably succeeds because the read of all positions ends just as that node starts to run.

## Three real nodes

`python3 -m benchmarks metric changes --size-divisor 4 --trial-seconds 1.5` ran three times on an idle machine with 32 cores. Nodes have 2 cores, rows 512 bytes, and the calls are from Python.
These figures **precede the change of the I/O class** below, which also raised the CPU share of log reads from that of maintenance to that of transfers. They need repeating.

| Call | Median of each run |
|---|---|
| `take_cut()` | 8.7, 8.8, 8.0 ms |
| `read_changes()`, 1 row | 11.0, 9.9, 11.8 ms |
| 10,000 rows | 57, 46, 50 ms |
| 250,000 rows | 246,000, 203,000, 236,000 rows/s |

The main job ran from memory at 150,000 lookups/s, with a p99 of 181 to 251 us alone. Each row has nine trials. The consumer's table had no changes, so nodes read the log but sent no values.

| Beside | Lookup p99 over that alone | Trials above 1.25 | Update p99 over that alone |
|---|---|---|---|
| A consumer every 250 ms | 1.10 (0.92 to 1.92) | 1 | 1.01 (0.96 to 1.29) |
| A consumer without pauses | 1.06 (0.85 to 1.40) | 1 | 1.02 (0.96 to 1.15) |
| Cuts without pauses | 1.01 (0.81 to 1.31) | 1 | 1.01 (0.98 to 1.12) |

Neither call was profiled. 236,000 rows/s is 120 MB/s, far below the disk. Suspects: each partition has one page in flight, a leader also reads the two thirds of its log that it follows,
and a group commit above 128 KiB is read twice or three times. Saturating writers can therefore outrun a consumer.

## A wrong guess: the I/O class

Log reads first had the class of scans, which gets only 4 MiB/s per node while flash lookups are slow. Every measurement above is from memory, and missed that. Independent testing found that
at 10,000 updates/s the log grows faster, so a dump never ended. They now have the class of copies, with 32 MiB/s. A node that logs more than that beside slow lookups can still outrun a consumer.
Adding the core's write rate to the minimum, as catch-up does, would remove that limit.

## Not explained

In 1 of 944 simulated seeds with streams, a slow disk stalled a slot for over 4 s although it was the only fault. The node was not suspended, and its peers' entries were refused as busy.
98 further seeds with only that fault passed with streams, and 145 without. Whether the reads of the log contributed is unknown.
