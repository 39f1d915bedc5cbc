# What the last fixes of 0.3.0 cost the main job

The fixes add work to each write: the chain of a connection's writes to a slot, the cluster's clock, and stricter admission.
This compares the commit before them with the one after, on an otherwise idle VM with 32 AMD EPYC vCPUs. Nothing was tuned.

Three nodes of 2 cores and 2 GiB hold 1 M rows of `ranking_memory`. The generator has 8 threads on other processors. Each run
lasts 6 s after 2 s of warm-up, and the commits took turns for three rounds after one that was discarded.

```sh
slotkv local start --directory build/cluster --nodes 3 --cores 2 --memory 2GiB --disk 4GiB --cpus 0-5
BENCH="benchmarks/workloads/ranking_memory.toml --seed 127.0.0.1:7000 --state build/cluster/state"
taskset -c 8-27 slotkv-bench load $BENCH --depth 32
taskset -c 8-27 slotkv-bench run $BENCH --threads 8 --warmup-seconds 2 --duration-seconds 6 --rate 1500000
taskset -c 8-27 slotkv-bench run $BENCH --threads 8 --warmup-seconds 2 --duration-seconds 6 --rate 0 --depth 16
```

| | Before, `a48db17` | After, `4caf712` |
|---|---|---|
| Peak, M lookups/s | 6.58, 7.11, 7.18 | 6.69, 6.76, 6.33 |
| Lookup p99 at 1.5 M/s, us | 950, 754, 893 | 877, 831, 844 |
| Update p99 at 1.5 M/s, ms | 3.0, 2.5, 3.0 | 2.5, 2.8, 3.1 |

The median peak is 6% lower. That is within the range of the runs before, but the discarded round pointed the same way (7.34
against 6.12), so a cost of that size is likely. Latency at the fixed rate did not change. No request failed.

## With the later fixes

The same commands on a fresh VM of the same kind, with a new cluster for each run:

| | Before, `a48db17` | After, `1bccaa7` |
|---|---|---|
| Peak, M lookups/s | 6.57, 5.65, 5.82 | 4.95, 7.26, 5.80 |
| Lookup p99 at 1.5 M/s, us | 848, 1,016, 946 | 889, 1,090, 1,044 |
| Update p99 at 1.5 M/s, ms | 3.0, 3.4, 3.2 | 3.0, 3.1, 3.6 |

The median peaks are equal, but the runs vary by more than the 6% above, so this neither confirms nor refutes that cost. The lookup p99 was 5 to 10% higher in each pair.
The workload has no expiry times. A tester measured batches with a time to live 21 to 48% slower after the [clock quorum](../../decisions/clocks/clock-quorum.md), in one run on a busy machine.
On the demo's nodes of 128 MiB, the [memory margin](../../bugs/replication/small-node-exceeds-memory-in-a-rejoin.md) lowers the cache hit ratio from 0.81 to 0.79.
