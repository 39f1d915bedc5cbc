# Figures that the earlier pages on performance, scaling and capacity gave


The main job fetches batches of 100 keys (16-byte keys, values of 256 to 768 bytes, Zipf 0.99) from
a cluster with three replicas, beside one durable update per 15 lookups. Its *bounded rate* is the highest
rate of lookups at which the p99 of a whole batch stays within 1 ms, and that of the updates within 20 ms.
Benchmarking describes each case and the load generator.

## Hardware and method

| | |
|---|---|
| Machines | Three otherwise idle VMs on shared hosts, each with 32 AMD EPYC vCPUs |
| Disk and network | All nodes share one virtio disk, and communicate over loopback |
| `read_mode` | `lease`; under a hypervisor, the default slows RESP reads |
| Versions | slotkv `3b75cad`, which precedes the last fixes of 0.3.0; release 0.2.0 (`b89ee76`); Valkey 9.1.0 |
| Generator | That of `3b75cad` for every system: 16 threads on their own CPUs, or 4 for one server core |
| Steal time | At most 2.1 s per run of a case, over all vCPUs, unless its section says otherwise |

```sh
make build && scripts/install_packages.sh bench
micromamba create -y -p /opt/peers -c conda-forge 'valkey-server>=9'
RUN="/usr/bin/python3 -m benchmarks run --repeats 1 --no-limits --peer-directory /opt/peers/bin"
$RUN ranking_memory ranking_tiered --only slotkv --only valkey --trial-seconds 1
$RUN operation_cost rolling_restart durable_write --trial-seconds 1
$RUN failover --trial-seconds 0.6
$RUN cached_batch --only slotkv --only valkey --trial-seconds 0.5
$RUN cold_batch --only slotkv --size-divisor 4 --trial-seconds 0.5
```

For 0.2.0, `--bin-directory` holds its `slotkv` and `slotkv-server`. A new VM's first disk writes are slow, so a large
file was written and deleted first. The systems took turns for three rounds, with shorter trials than the default.
Cells give the median and range. Ratios are ratios of medians, and rates and ratios are truncated.
No answer was wrong, and no request failed in a measurement whose latency is listed.

## The main job

`ranking_memory` has 3 M keys in memory on three nodes of 2 cores, while the cleaner runs. A run of 10 s
confirms the bounded rate. Valkey has six primaries, no replica and no persistence.

| | slotkv | 0.2.0 | Valkey | Target | Result |
|---|---|---|---|---|---|
| Bounded rate, k lookups/s per core | 602 (563-648) | 457 (395-524) | 274 (197-325) | 1,000 | Missed |
| slotkv's ratio, bounded | | 1.31 | 2.19 | 3x Valkey | Missed |
| Peak, k lookups/s per core | 961 (815-1,041) | 699 (588-759) | 524 (435-559) | | |
| slotkv's ratio, peak | | 1.37 | 1.83 | 2x Valkey | Missed |
| p50, us | 92 (88-109) | 95 (86-126) | 272 (254-328) | | |
| p99, us | 324 (293-391) | 257 (246-365) | 856 (819-905) | | |
| p99.9, us | 512 (430-541) | 369 (354-1,130) | 1,335 (1,294-1,614) | | |
| p99.99, us | 733 (582-1,327) | 1,212 (836-2,441) | 1,737 (1,696-3,129) | | |
| Update p99, ms | 5.6 (5.5-6.8) | 11.6 (9.3-17.6) | 1.0 (1.0-1.1) | | |
| Busy CPUs, of 6 | 4.0 (3.9-4.3) | 3.8 (3.4-3.8) | 4.2 (3.3-4.4) | | |

Latencies and busy CPUs are those at each system's own bounded rate. Every lookup hit the cache. slotkv polls
while it has traffic, so it occupies all 6 CPUs. With 8 generator threads instead of 16, the peak was 1.07 to 1.38 times as high
for slotkv, 0.89 to 1.09 for 0.2.0 and 1.21 to 1.42 for Valkey. Rates count keys as drawn; 88% of them are
distinct within their batch and are sent.

The figures depend on the host. On another VM, with 2 to 47 s of steal time per run, the bounded rates were 0, 522 and 496 k for
slotkv, 148, 0 and 344 k for 0.2.0, and 0, 0 and 85 k for Valkey. The median peaks there were 701, 553 and 405 k.

## Cost of an operation

`operation_cost` runs the main job at 0.5 M lookups/s per core, and has no target. An update includes three replicas and cleaning.
Busy time includes the polls of the I/O ring, which 0.2.0 omits, so the comparison favors 0.2.0.

| | slotkv | 0.2.0 |
|---|---|---|
| Busy CPU time per lookup, us | 0.78 (0.72-0.81) | 0.69 (0.67-0.81) |
| Busy CPU time per update, us | 9.8 (9.3-10.2) | 14.9 (9.6-15.7) |
| Disk bytes read and written per update | 2,080 (2,075-2,090) | 4,062 (3,947-4,350) |
| Lookup p99 of these 3 s, which have no warm-up, ms | 41 (29-78) | 41 (31-77) |
| Peak afterwards, k lookups/s per core | 751 (690-764) | 534 (453-601) |

This case ran on the busy host, so its times give no ratio. Five runs had 7 to 31 s of steal time. The quiet one is 0.2.0's 9.6 us.

## Failover

`failover` kills or pauses one of three nodes at 1.5 M lookups/s.

| Fault | Slowest lookup, ms | Seconds until the p99 is within 1 ms | Slowest update, s |
|---|---|---|---|
| Kill a node | 41 (32-563) | 0.97 (0.84-1.46) | 0.92 (0.78-1.14) |
| Kill the controller's node | 63 (42-82) | 0.97 (0.86-0.97) | 0.89 (0.86-0.92) |
| Pause a node | 45 (35-67) | 0.96 (0.86-0.97) | 0.88 (0.84-0.98) |
| Pause the controller's node | 36 (35-162) | 0.96 (0.89-0.96) | 0.88 (0.87-0.94) |
| Target | 50: missed in 5 of 12 faults | 1.5: met | |

The highest value of each slowest lookup is from one run with 7 s of steal time. A cut-off node was not measured.
At `0b188be`, with 400,000 keys, the slowest lookup takes 24 ms (20-26) after a kill and 64 ms (56-134) after a pause.

`rolling_restart` restarts the three nodes in turn at the same load, in 22 s. The worst second had a lookup p99 of 324 us (298-383),
which meets the target of 1 ms. The hit ratio was 1.00, and the slowest lookup took 12 ms (6-12) and the slowest update 48 ms (42-59).

## Cached reads

`cached_batch` reads uniform batches of 100 from 3 M keys on one server core. Rates are thousands of lookups per second.
The third round of slotkv and Valkey ran on another VM.

| | p99 <= 1 ms | Peak | Target at peak | Result |
|---|---|---|---|---|
| slotkv, native | 1,941 (1,630-2,221) | 2,914 (2,702-2,927) | 90% of a ceiling of 4,100 | Missed |
| slotkv, pipelined `GET` | 2,194 (1,977-2,290) | 2,390 (2,386-2,470) | | |
| 0.2.0, native | 1,653 (1,636-1,688) | 2,432 (2,354-2,773) | | |
| 0.2.0, pipelined `GET` | 1,627 (1,344-2,192) | 2,042 (1,485-2,660) | | |
| Valkey, `MGET` | 182 (180-324) | 812 (766-913) | | |
| Valkey, pipelined `GET` | 264 (191-277) | 742 (634-969) | | |
| Native / Valkey's best | 7.3 | 3.5 | 4 | Missed |

## Reads from flash

`ranking_tiered` runs the main job on 6 cores with 8 M keys. Each node stores 8 times its memory limit of 549 MiB.

| | slotkv | Target | Result |
|---|---|---|---|
| Bounded rate, k lookups/s in all | 359 (345-450) | 250 | Met |
| Peak, k lookups/s in all | 989 (787-1,021) | | |
| p99 at 150 k lookups/s, us | 618 (520-659) | | |
| Cache hit ratio at 250 k lookups/s | 0.857 (0.854-0.859) | 0.845 | Met |
| p50 at that rate, us | 313 (264-336) | | |
| p99 at that rate, us | 758 (549-799) | 1,000 | Met |
| p99.9 at that rate, us | 905 (651-3,031) | | |
| fio's p99 for the same bursts of reads, us | 897 (872-1,020) | | |

No longer run confirmed this bounded rate. `cold_batch` reads uniformly from 2 M keys, a quarter of its full size.

| | slotkv | Target | Result |
|---|---|---|---|
| Flash reads, k/s | 141 (130-161) | | |
| Share of fio's 173 k/s (169-173) | 0.81 (0.76-0.93) | 0.85 | Missed in two runs |
| Flash reads per cache miss | 0.80 (0.66-0.92) | At most 1 | Met |

## Durable writes

`durable_write` puts uniform batches of 100 on 6 cores. Valkey has two replicas and `appendfsync always`, and
acknowledges a write before the replicas have it.

| | slotkv | 0.2.0 | Valkey | Target | Result |
|---|---|---|---|---|---|
| Peak, k updates/s per core | 96 (92-109) | 86 (80-91) | 47 (47-51) | 3x Valkey | Missed: 2.03x |
| p99 at half of the peak, ms | 5.1 (4.0-36.2) | 7.1 (4.7-10.4) | 8.8 (6.9-24.0) | 5 | Missed in two runs |
| Busy CPU time per update at that rate, us | 9.4 (9.4-9.6) | 10.8 (10.2-11.5) | 20.0 (19.3-20.1) | 4.5 | Missed |

## Forwarded RESP commands

`python3 -m benchmarks metric forwarding --trial-seconds 1` at `2fb6f75` and default settings, with three 1-core nodes on an idle 32-vCPU VM.
The cells give the median and range of six runs. One node receives all forwarded commands, and limits their rate.

| | Sent to the leaders | Sent through one node |
|---|---|---|
| Pipelined `GET`, M keys/s | 3.71 (3.53-4.61) | 0.61 (0.35-0.80) |
| Its busy time per key, us | 0.56 (0.45-0.58) | 3.44 (3.00-4.73) |
| Pipelined `SET`, k keys/s | 147 (138-162) | 125 (113-135) |
| Single `GET`, p50 in us | 32 (24-38) | 46 (39-49) |
| Single `SET`, p50 in us | 531 (465-598) | 537 (492-618) |

## Figures from earlier commits

These have not run on an idle machine at `3b75cad`. Each row names the commit that recorded it. The runs on 8 vCPUs
had fewer cores or keys than the full case.

| Case | Commit | vCPUs | Figure | Target | Result |
|---|---|---|---|---|---|
| `ranking_deep` | `a0222fd` | 8 | Peak of 440 k lookups/s (425-446); Kvrocks 52 k (51-86) | 5x Kvrocks | Met |
| `hot_partition` | `d66ab9f` | 8 | Share of the unskewed peak: 1.11 to 1.29 for one key, 0.80 to 1.01 for one partition | 0.9 | Missed in one of four runs |
| `overload` | `d66ab9f` | 8 | Share of the peak: 0.73 to 1.07 for lookups, 0.81 to 1.13 for updates; recovery within 1.75 s | 0.8; 2 s | Lookups missed in two of six runs |
| `cleaning` | `80a98b0` | 8 | Write amplification of 1.42 and 1.44; the read p99 was too noisy to compare | 1.4 | Missed |
| `bulk_load` | `80a98b0` | 8 | Read p99 of 348 us (332-602); 295 (274-342) undisturbed | 1.25x | Met by the medians |
| `migration` | `752dda1` | 8 | Read p99 of 631 us (504-680) in a rebalance; 256 (230-377) undisturbed | 1.25x | Missed |
| Footprint | `a0222fd` | 8 | The index alone takes 19.4 to 19.9 B per key | 20 | Met |
| Restart | `a0222fd` | 8 | Replay of 2.7 to 3.1 M keys/s per core; 1.4 M until the cluster is healthy | 3 M | Missed |
| `multi_table` | `0f1df86` | 32 | 1.26 times (1.21-1.31) one table's time; with asyncio, 1.73 times | 1.3x | Met without asyncio |
| `fleet_client` | `0f1df86` | 32 | p50 of 389 us (381-397), 1.01 times that of bare TCP, with 1.4 times its CPU time | 1.2x | Met |
| `fleet_client`, late messages | `0f1df86` | 32 | p99 of 733 us (696-758), 1.02 times that of bare TCP; from leaders, 971 us (954-1,122) | 1.25x | Met |
| `fleet_client`, late messages and TLS | `0b188be` | 32 | p99 of 1,188 us (1,180-1,343); bare TCP with OpenSSL 1,401 | 950 us | Missed |
| `fleet_machine` | `17e9c4d` | 32 | p99.9 of 9.0 ms (1.3-30.8); peak of 55 k lookups/s per core (48-57) | 0.4 ms; 90 k | Both missed |
| `fanout_24` | `0b188be` | 32 | p99 of 514 us (449-582) at 150 k lookups/s, and 987 (770-1,212) at 600 k | 400; 600 | Both missed |
| `fanout_200` | `0b188be` | 32 | p99 of 2.5 ms for one caller and 9.7 ms in the main job, in one run | 1.6; 8 | Both missed |

On a machine with other work, `3b75cad` did worse in two of these cases. Updates kept 0.60 to 0.82 of their peak in `overload`,
and a bulk load made the read p99 0.95 to 3.5 times as high.

`single_get`, `fleet_fanout`, `hot_slot`, `generality`, the three `follower_` cases and memcached were not measured for this release.

Other pages have separate figures for more cores and nodes, TLS,
the C++ client, the Python client and import and export.

## Scaling

How slotkv behaves from 3 to 1,000 nodes and with more cores per node. Capacity applies
these figures to the target fleet. A *delay* is the latency of the slowest request of an open-loop
native client.

```sh
make build
PYTEST="/usr/bin/python3 -m pytest --bin-directory=build/release/bin -s"
$PYTEST tests/fault/scale_benchmark.py    # Up to 200 nodes on this machine, in about 10 minutes
$PYTEST tests/fault/core_benchmark.py     # 1 to 16 cores in one node
cmake --preset test && ninja -C build/test control_test
build/test/bin/control_test --gtest_also_run_disabled_tests \
    --gtest_filter='*ScalingTest*:PlacementTime*'    # Up to 1,000 simulated nodes; 3.3 GB
```

Clusters of 200 nodes need a `--port-range` outside the kernel's ephemeral ports.

All machines are AMD EPYC VMs on shared hosts. A figure without a range is from one run. The measurements date from
release 0.2.0 and were not repeated, except for `core_scaling`, the etcd writes to start, the cold restart and the
separate machines.

### Costs of the control plane

The map sizes and connection counts below are for four ranges and 16 replication peers per node. The ring has two and four.

Idle nodes of 1 core and 64 MiB on one 8-vCPU machine, in 10 racks. Cells give the median and the
highest node.

| Nodes | 10 | 50 | 200 |
|---|---|---|---|
| Seconds until all nodes agree on a healthy map | 2.7 | 5.4 | 15.5 |
| CPU per node, % of a core | 0.93 / 0.96 | 1.08 / 1.33 | 1.11 / 1.36 |
| Heartbeats sent per node and second | 91 / 91 | 195 / 279 | 269 / 320 |
| Sockets per node, 45 s after the start | 23 / 25 | 38 / 53 | 48 / 58 |
| Map, bytes | 1,398 | 6,189 | 29,250 |
| Controller time to start, total / longest step, ms | 7 / 4 | 28 / 10 | 233 / 114 |

The control plane alone, in the simulator. Placement times are real, on a busy machine.

| Nodes | 10 | 50 | 200 | 1,000 |
|---|---|---|---|---|
| Most heartbeat peers among 10 sampled nodes | 9 | 22 | 30 | 33 |
| Idle bytes sent per node and second | 3,868 | 9,236 | 12,799 | 13,602 |
| Connections per node, before idle ones close | 11 | 35 | 54 | 61 |
| Map, bytes | 1,111 | 4,931 | 24,164 | 138,388 |
| etcd writes to start | 9 | 14 | 10 | not measured |
| etcd writes for a failover | 3 | 3 | 3 | 3 |
| First placement, ms | 0.6 | 0.4 | 3.5 | 68 |
| Placement of a repair, ms | 0.5 | 0.3 | 1.6 | 9 |
| Placement of a rebalance onto two nodes, ms | 0.4 | 2.4 | 11 | 47 |

| Cost | Bound |
|---|---|
| Heartbeats | The nodes that share a slot, four neighbors by ID, and at most 16 others |
| Sending a new map | 16 children per node, and the first 16 nodes for the controller |
| Replication connections | One per pair of cores that share a slot, so four per core on the ring |
| Ranges in the map | Those of the placement, 256 that differ only in epochs, and about 1,024 for busy slots |
| etcd polls | About 40 per second for the whole cluster, each a read and a write that changes no key |
| Registrations | Up to 100 share one commit |
| Load reports | One per second from each node with traffic, to the controller. This grows with the cluster. |

The `control` object of `slotkv cluster status --json` has the answering node's `peer_count`,
`sent_heartbeat_count`, `range_count` and `map_bytes`, and the `step_count`, `total_step_us` and
`longest_step_us` of its time as the controller.

### 200 nodes on one machine

The same nodes on 14 vCPUs and one disk of a busy machine, with 3 etcd members, under the main job at
20,000 lookups/s and the recorded clients. Each history was linearizable,
no native request failed, and the replicas were equal afterwards.

| Event | Longest delay, s | Notes |
|---|---|---|
| Kill of a node | 0.87 | 16 etcd writes, with its rejoin |
| Pause of a node | 0.90 | |
| Kill of the controller and the etcd leader | 0.82 | |
| Loss of a rack of 20 nodes and their disks | 0.92 | |
| Two more nodes | 0.10 | 488 replicas (0.99%) moved in 1.4 s. Nodes then had 230 to 247 replicas and 77 to 82 leaders. |
| 3,400 native map requests to the controller | 0.05 | All answered in 0.47 s; 4 KB each |
| 3,400 `CLUSTER SLOTS` to the controller | 0.18 | All answered in 1.9 s; 236 KB each |

### Cold restart

Nodes that start together register in batches. In the simulator, 200 nodes need 3 or 4 commits.

| Cluster | Seconds until it has settled |
|---|---|
| 200 simulated nodes; a round trip to etcd takes 30 ms / 300 ms | 0.34 / 2.9 |
| 200 nodes and 3 etcd members on separate machines, without clients | 5.0 |
| The same under 96,000 lookups/s and 6,400 updates/s from 32 client threads | 8.2 |
| 200 nodes and 3 etcd members on one 8-vCPU machine, without clients | 4.6 (4.5-4.6) |
| The same under 20,000 lookups/s from 2 client threads | 13.8 (11.6-14.3) |
| The same from 32 client threads | 20.3 (18.7-29.5) |
| The same from 64 client threads | 50 |

Real nodes are timed from the start of the processes until `status` reports a healthy cluster, and a range covers three runs. The target of
twice the idle time is met on separate machines. On one machine it is missed, because the load alone saturates the shared processors.

### Cores in a node

`python3 -m benchmarks run core_scaling --trial-seconds 0.4 --cores-per-node N` compares three nodes of N cores with 3N nodes of one core,
on the same CPUs and with equal keys per message. An efficiency above 1 favors the larger nodes. Cells give the median and range of three runs
of `3b75cad` on otherwise idle 32-vCPU machines.

| Efficiency | 4 cores, by busy time per key | 4 cores, by peak | 8 cores, by busy time per key |
|---|---|---|---|
| Uniform lookups | 1.15 (0.91-1.60) | 0.95 (0.95-1.01) | 0.91 (0.87-1.19) |
| Zipf lookups | 1.52 (1.04-1.71) | 1.09 (1.03-1.17) | 1.01 (0.98-1.01) |
| Main job | 1.11 (1.06-1.14) | 1.08 (1.06-1.10) | 1.20 (1.13-3.59) |

Every median meets the target of 0.9, and one run at 8 cores misses it. The high values come from variation in the one-core nodes' cost.
The generator is at least 89% busy at the read-only peaks, and limits every peak at 8 cores. Steal time was up to 1.3 s per run at
4 cores, and 2 to 23 s at 8.

Busy vCPUs slow each other on these hosts, so a node's rate still grows less than its core count. These are release 0.2.0's
cached reads of uniform batches of 100 keys with 512-byte values, over loopback.

| Cores | M lookups/s | Efficiency |
|---|---|---|
| 1 | 3.99 (3.72-4.02) | 100% |
| 2 | 7.48 (7.23-7.69) | 94% |
| 4 | 12.74 (12.28-12.89) | 80% |
| 8 | 23.26 (23.07-23.43) | 73% |
| 16 | 37.39 (35.59-38.02) | 59% |

Cells give the median and range of three trials of 2 s, on an otherwise idle 32-vCPU machine. The clients use as
many processors as the node. The target of 85% up to 16 cores is missed from 4 cores on.

`test_node_with_64_partitions_restarts_with_other_core_counts` runs one node with 1, 64 and 3 cores on the
same data.

### Busy slots on one node

The controller moves the leadership of busy slots to their followers once a node has been at least 50%
busy, with 1.3 times the mean load, for 3 s. It moves idle slots the other way, so `rebalance` changes
nothing afterwards. A moved slot stays for a minute. A slot below 0.5% of its node's load is not moved,
nor is one that would overload the follower.

Three 1-core nodes and 11 generator threads on 14 vCPUs. 80% of a closed loop's lookups go to 120 keys that one node
leads at first. Cells give the median and range of three alternating runs.

| `leader_balancing` | M lookups/s | Batch p50, us | Batch p99, us | Busiest node's share |
|---|---|---|---|---|
| `off` | 5.3 (4.4-5.4) | 725 (692-877) | 1,425 (1,245-1,835) | 83% |
| `on` | 8.4 (7.9-9.8) | 389 (332-459) | 1,044 (811-1,245) | 36% |

### Separate machines

Each node has its own VM and one serving core, and etcd has three more VMs. Traffic passes through user-space tunnels that share the
VM's processors and limit every rate below. Machines differ in speed by up to 2 times, and the hosts took up to a fifth of a VM's
processor time. Nodes start as in Configuration. Each client machine runs a closed loop of uniform keys, at 33 keys per message:

```sh
slotkv-bench run --seed $SEED --key-set $CLIENT --key-count 50000 --state rows.state --zipf-exponent 0 --threads 2 \
    --batch-size $BATCH --write-batch-size $BATCH --depth $((4800 / BATCH))
```

#### Throughput

The same 48 servers of 2 vCPUs and 16 clients of 4 vCPUs form 16 clusters or one, with batches of 100 or 1,600 keys. Cells give thousands of lookups per
second and node, as the median and range of four alternating runs of 3 s at `eb1947dd`.

| | 3 nodes | 48 nodes | Efficiency |
|---|---|---|---|
| Bare TCP with the lookups' messages | 205 (199-210) | 129 (110-153) | 63% |
| Lookups only | 177 (166-204) | 73 (58-108) | 41% |
| With one update per 15 lookups | 120 (113-127) | 44 (28-53) | 36% |
| The same with release 0.3.0 | 136 (120-138) | 45 (38-50) | 33% |

The target of 85% is missed. Each batch waits for the slowest machine, whose host took 36 to 68% of its processor time in these runs. The large cluster also sends
1.8 times as many packets per lookup.

200 nodes of 1 vCPU, with `spin_interval` 0, served 2.6 M lookups/s to 32 threads on 8 clients of 4 vCPUs. With updates and the faults below,
they served 1.7 M. Those clients do not saturate the nodes, so the run gives no efficiency.

#### Faults

Under the same closed loop with updates, and the recorded clients, one node of each cluster is paused for
3 s. It is then killed, and restarts 4 s later. The delays are those of the generators' whole batches, and include both rejoins.

| Nodes | 3 | 12 | 48 | 200 |
|---|---|---|---|---|
| Clusters | 16 | 4 | 1 | 1 |
| Longest lookup, s | 0.51 | 0.28 | 0.35 | 0.69 |
| Longest update, s | 1.05 | 0.92 | 0.85 | 0.68 |
| Longest lookup / update without a fault, s | 0.23 / 0.21 | 0.21 / 0.33 | 0.31 / 0.30 | 0.31 / 0.39 |
| Verified lookups, millions | 110 | 98 | 59 | 42 |
| Recorded operations | 651,425 | 163,569 | 42,997 | 79,693 |

Each history was linearizable, with 100 ms of tolerance for expiry times because the machines' clocks differ. No native request
failed, the generators got no wrong answer and read back every row, and the replicas were equal in the 21 of 22 clusters whose
comparison finished. For 200 nodes, these checks also cover two cold restarts.

## Capacity

What the target fleet needs, and what breaks first at ten times its load. The first three sections list
measurements. Everything after them is **extrapolated**: no machine with 64 cores, 256 GB or a physical
network card has run slotkv.

The target is 200 machines with 64 cores, 256 GB and 4 TB of flash. They hold 20 billion 16-byte keys with
512-byte values on three replicas. 3,000 ranking servers send 30 M lookups/s in batches of 100, and 400
trainers send 2 M updates/s.

### Measured costs

Each input is rounded from a measurement on shared VMs.

| Cost | Input | Source |
|---|---|---|
| A message with one lookup, on a server core | 15 us | `fleet_machine` with one core per node, on loopback |
| A cached lookup within a message | 0.5 us | `cached_batch` in cached reads |
| A single update, on all three replicas | 185 us at 1,900 appends/s per partition; 81 us at 7,500/s beside lookups | Single puts alone, and the same `fleet_machine` run. At the lower rate, an update takes 8 messages and 2.5 commits |
| A message, in the client | 14 us | One generator thread at its peak, on loopback |
| Padding of an append | 3.2 KB at 470/s per partition; 2.7 KB at 1,900/s; 0.4 to 0.9 KB at 5,000 to 7,500/s on a busy core | `padding_bytes`; each commit is padded to 4 KiB |
| Flash reads of one device | 100,000/s at peak; 30,000/s within 1 ms | `cold_batch` for 0.2.0, and reads from flash |
| Durable writes of one device | 22,000/s | 4 KiB with `O_DIRECT` and `O_DSYNC`, by 12 writers on a virtio disk |
| Write amplification | 1.5 on a half-full disk | The `cleaning` case, measured for 0.2.0 |
| Index per key | 20 B; 22 B if a partition has over 64 GiB of disk or 16 GiB of memory | The index layout; the `footprint` case measures it |
| Record per key | 576 B | The key, the value and a header |
| Recovery | 3 M keys/s per core | Three restarts of a 2-core node with 8 M keys, on a shared disk |
| Control plane per node | 2% of a core | Scaling |

### Measured: single messages on one node

```sh
python3 -m benchmarks run fleet_machine --no-limits --trial-seconds 1
```

This case gives each core a share of one machine's load: single keys on 3,000 connections, single updates and cleaning. The table has
three 4-core nodes with 1 M keys, instead of the case's 3 M, on a 32-vCPU AMD EPYC VM. Cells are medians and ranges of three runs, in us.

| Load of a core | Busy | p50 | p99.9 (target: 400) | p99.99 (target: 1,000) |
|---|---|---|---|---|
| 1/16 of a machine, as with the default `cores` | 29% | 35 | 387 (171-655) | 1,343 (489-8,585) |
| 1/4 of a machine, for which the targets are set | 75% | 65 | 8,978 (1,327-30,802) | 12,452 (3,654-44,564) |
| The lookups of 1/4, on one core of a bare TCP server | | 22 | 151 (91-471) | 208 (125-758) |

The second row misses both targets. In traces on a smaller VM, the host and kernel threads stopped a CPU for 3 to 20 ms at a time, and a core that is
75% busy needs three times as long to clear the backlog. The peak is 55,000 lookups/s per core, against a target of 90,000. The bare server
reaches 122,000, alone on the machine and without any update.

### Measured: batches on many nodes

The machine is one 32-vCPU AMD EPYC VM with loopback. Each cell has the median and range of three runs of 2 s.
A batch has 100 keys, of which about 85 are distinct. The nodes' control threads are kept off the polling CPUs.

| `fanout_24`: the main job on 24 polling nodes | 0.2.0 | Now | Target |
|---|---|---|---|
| Messages per batch | 23.4 | 12.1 | |
| p99 at 150,000 lookups/s, us | 807 (807-889) | 524 (522-532) | 500 |
| p99 at 600,000 lookups/s, us | 1,237 (1,188-1,311) | 721 (709-762) | 1,000 |
| p99 at 150,000 lookups/s while a node stalls for 20 ms in every 200, us | | 553 (553-639) | |

A single message has a p99.9 below 0.2 ms in this case, so the tail is mostly the caller's. A batch occupies its thread for about 170 us,
and at the lower rate 1% of the batches first wait as long for an earlier one.

| `fanout_200`: 200 sleeping nodes on 25 CPUs | 0.2.0 | Now | Target |
|---|---|---|---|
| Messages per batch, including hedges | 69.8 | 39.5 (39.0-40.5) | 40 |
| p50 of the main job, without send threads, us | 1,630 (1,597-1,843) | 1,245 (1,044-1,401) | Half |
| p50 of one synchronous caller, us | 621 (591-702) | 570 (540-632) | Half |
| CPU time of that caller, us per batch | 1,702 (1,625-1,902) | 1,093 (1,000-1,221) | Half |

`send()` takes 72% of that CPU time, so it falls at best in proportion to the messages. Three quarters of `send()` is the node's
TCP input and its wake-up, which only loopback runs on the sender.

### Extrapolated: the latency of a batch

```sh
python3 -m benchmarks run fleet_latency --no-limits --trial-seconds 2
```

This command measures the distribution of the latency of single messages, and the caller's CPU time per message. From these
it simulates batches, with four assumptions:

1. Batches are Poisson arrivals at one thread, which each occupies for the CPU time of its messages.
2. The thread sends the messages in turn. Their latencies are independent draws from the distribution.
3. The default client sends a late message again, after the delay at which 3% of the batches are hedged without a gain.
4. A batch ends with its last reply.

The command checks the method on 24 nodes, where another thread times single messages during the main job.
All latencies are in us, from the same VM as above.

| 24 nodes | Measured message p99; p99.9 | Predicted batch p50; p99 | Measured batch p50; p99 |
|---|---|---|---|
| Leaders only, 150,000 lookups/s | 101; 295 | 296; 722 (613-930) | 342; 926 (807-1,081) |
| Leaders only, 600,000 lookups/s | 106; 169 | 305; 897 (768-975) | 438; 1,622 (1,286-1,671) |
| Default, 150,000 lookups/s | 88; 127 | 188; 332 (312-391) | 206; 598 (578-614) |
| Default, 600,000 lookups/s | 101; 152 | 194; 435 (401-542) | 216; 786 (721-946) |

The measured p99 was 1.2 to 2.2 times the prediction in all twelve runs, so **the model is optimistic**. It omits the
variation of the caller's CPU time, its longer batches of updates, reads that wait for a commit, and stalls that affect several nodes at once.

For the fleet, a ranking server sends 100 batches per second. `fleet_machine` has the fleet's 3,000 connections and single
updates, and its row below has them on 4 cores per node, which were 60 to 70% busy. Those runs had 1 M keys and lasted 3.6 s.
The command itself uses the lighter load per core of a machine with 16 cores.

| Messages as in | Their measured p99; p99.9, us | Extrapolated p99: leaders only, 70 messages | Default, 39 messages |
|---|---|---|---|
| `fanout_24` | 101; 152 | 1.8 ms (1.7-2.9) | 1.1 ms (1.0-1.3) |
| `fleet_machine` | 432; 4,145 | 8.4 ms (6.9-16) | 1.4 ms (1.2-4.3) |

With the model's error, those medians put the fleet's p99 at about **1.3 to 3 ms, which misses the target of 1 ms**. The caller decides it: 39 messages
take one thread 0.55 ms, and more than 1% of the batches wait for another. A physical network adds its round trip. Against that, it
moves the node's TCP input off the caller, and the client's send threads share the sends. The model has none of these.

### Extrapolated: one machine of the target fleet

The figures are for reads from leaders, to which the client falls back under load.
A batch of 100 keys then reaches 200 x (1 - (199/200)^100) = 79 machines, at 1.27 keys per message. So messages,
not keys, decide the cost. Updates are taken as unbatched: each is one client message, and two appends and
their replies.

| Resource | Derivation | At the target | At 10x the rates |
|---|---|---|---|
| Lookups | 30 M / 200 | 150,000/s | 1.5 M/s |
| Cores for lookups | 118,000 messages x 15 us + 32,000 further keys x 0.5 us | 1.8 | 18 |
| Cores for updates | 10,000 x 185 us; 81 us each at 10x | 1.9 | 8 |
| Network, sent | 150,000 x 600 B + 2 x 10,000 x 650 B | 0.8 Gbit/s | 8 Gbit/s |
| Packets, each way | Lookup messages + 5 x 10,000 | 170,000/s | 1.7 M/s |
| Replica appends | 3 x 2 M / 200 | 30,000/s | 300,000/s |
| Disk writes, without padding | Appends x 576 B x 1.5 | 26 MB/s | 260 MB/s |
| Drive writes per day, without padding | Of 4 TB | 0.6 | 5.6 |
| Drive writes per day, 16 partitions | 2.7 KB of padding per append; at most 0.4 KB at 10x | 2.3 | 8 |
| Drive writes per day, 64 partitions | 3.2 KB of padding per append; 0.7 KB at 10x | 2.6 | 10 |
| Cores of a ranking server | 100 batches/s x 79 x 14 us | 0.11 | 1.1 |

| Resource | Derivation | At the target | At 10x the keys |
|---|---|---|---|
| Keys | 3 x 20 billion / 200 | 300 M | 3 billion |
| Index | Keys x 22 B | 6.6 GB | 66 GB |
| Disk | Keys x 576 B | 173 GB | 1.7 TB |
| Rows that the machine leads | A third of that | 58 GB, all cached | 576 GB, about a fifth cached |
| Recovery of the index | Keys / 3 M / 16 cores, if the disk keeps up | 6 s | 63 s |
| Refilling one empty machine | Disk / 512 MiB/s, the rate limit of an idle 16-core receiver | 6 minutes | 54 minutes |

A machine also has 3,400 client connections, about 30 control connections, and four replication
connections per partition. Four machines send the replicas of a dead one, 43 GB each, which takes 80 s at their rate limit.

The target load thus needs 3.7 of the 64 cores. A polling core shows as fully busy whatever its load, and
each further partition adds syncs and padding. So `cores` and `partitions`
default to at most 16, which cover 2.5 times the target at the
measured efficiency of 59%. For more lookups, raise `cores` alone: any core reads.

### Extrapolated: what breaks first

| Order | Limit | When | Remedy |
|---|---|---|---|
| 1 | The latency of a batch. It rises further once the rows exceed memory or the nodes are half busy, because the client then reads from leaders and hedges only after 2 ms. | At the target | Fewer messages: hash tags, or fewer and larger nodes |
| 2 | Syncs. 16 partitions at 1,900 appends/s each share few commits, so a device gets about 25,000 durable writes per second. Beyond its limit, commits grow and put latency rises. | At the target, on a device like the measured one | Fewer partitions, or flash with power-loss protection |
| 3 | One hot slot. With 15% of the lookups, its leader sends 4.5 M values per second, or 18 Gbit/s. | At the target with 25 Gbit/s cards; at 10x with any | Follower reads triple it; beyond that, cache in the client |
| 4 | Flash reads. A device serves misses for 20% of the target's lookups within 1 ms, and for 2% at 10x the rate. | At 10x the keys, unless over 80% of lookups hit the cache | More memory or devices |
| 5 | Flash endurance | At the target, on drives rated below 2.3 writes per day | Fewer partitions, drives rated for it, or more machines |
| 6 | Cores and packets. Half of the 64 cores are busy. | At about 12x the rates, with `cores` raised | More keys per message |

Evenly spread lookups alone have ten times the headroom. More machines do not help the first limit, since a
batch then reaches more of them.

At ten times the machines, a node leads about 8 of the 16,384 slots, so one slot is 12% of its share and
balance suffers. Node IDs end at 4,095.
