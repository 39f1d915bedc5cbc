# Measurements for release 0.3.0

Every run behind docs/performance.md. "New" is `3b75cad`, and 0.2.0 is `b89ee76`. All systems used the generator of `3b75cad`.
Each series ran on a new 32-vCPU VM; series 1 and 2 measured [an earlier commit](#earlier-series-at-9bb37b0). Rates are thousands of keys
per second and server core, and latencies are microseconds, unless a column says otherwise. Steal is seconds over all vCPUs during the
whole case. "Half" is the peak with half of the generator's threads, relative to the peak.

## Series 3

The host was busy, so the bounded rates of this series give no ratio.

| `ranking_memory`, round | System | Bounded | Peak | Half | p50 | p99 | p99.9 | p99.99 | Update p99 | Busy CPUs | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | New | 0 | 481.5 | 1.50 | | | | | | | 47.49 |
| 2 | New | 522.9 | 729.4 | 0.95 | 153 | 545 | 1647 | 3178 | 11076 | 4.43 | 8.85 |
| 3 | New | 496.3 | 701.1 | 1.02 | 171 | 623 | 1745 | 3244 | 12780 | 4.50 | 10.85 |
| 1 | 0.2.0 | 148.5 | 550.0 | 1.16 | 113 | 856 | 3703 | 19399 | 12124 | 1.64 | 19.34 |
| 2 | 0.2.0 | 0 | 553.2 | 0.83 | | | | | | | 45.42 |
| 3 | 0.2.0 | 344.2 | 648.3 | 0.87 | 113 | 332 | 1040 | 2146 | 9110 | 3.15 | 2.58 |
| 1 | Valkey | 0 | 291.8 | 1.30 | | | | | | | 22.45 |
| 2 | Valkey | 0 | 405.5 | 1.20 | | | | | | | 7.83 |
| 3 | Valkey | 85.9 | 470.9 | 1.16 | 270 | 565 | 1696 | 4522 | 680 | 1.86 | 1.75 |

Cells below list rounds 1, 2 and 3.

| `operation_cost` | New | 0.2.0 |
|---|---|---|
| us per update | 9.76, 9.25, 10.2 | 14.9, 15.7, 9.64 |
| us per lookup | 0.814, 0.722, 0.776 | 0.668, 0.814, 0.692 |
| Disk bytes per update | 2090, 2075, 2080 | 4062, 4350, 3947 |
| Lookup p99 without a warm-up, ms | 41, 78, 29 | 31, 77, 41 |
| Update p99, ms | 68, 121, 37 | 382, 650, 66 |
| Busy CPUs | 4.35, 4.02, 4.38 | 4.96, 5.22, 3.97 |
| Peak | 690.1, 764.0, 751.5 | 534.0, 453.2, 601.0 |
| Steal | 9.93, 31.04, 6.63 | 9.04, 8.89, 0.10 |
| Steal during the 3 s with updates | 1.62, 0.13, 0.94 | 1.29, 1.37, 0.02 |

| `durable_write` | New | 0.2.0 | Valkey |
|---|---|---|---|
| Peak | 78.4, 101.8, 67.4 | 74.0, 88.3, 72.2 | 43.0, 60.8, 29.1 |
| k updates/s in all at half load | 238.5, 305.5, 203.4 | 226.2, 260.2, 103.4 | 130.4, 180.9, 89.8 |
| Busy CPUs | 2.74, 2.93, 2.78 | 2.90, 2.79, 2.65 | 2.98, 3.20, 2.09 |
| p50, ms | 3.3, 2.0, 10.2 | 4.6, 2.8, 214 | 4.3, 3.9, 10.5 |
| p99, ms | 9.3, 5.2, 122 | 21.5, 5.4, 562 | 8.8, 9.5, 23.6 |
| Steal | 0.89, 0.03, 12.73, with Valkey's | 1.06, 0.06, 3.30 | |

| `cached_batch`, full size | Bounded | Peak | Steal |
|---|---|---|---|
| New | 1942, 1630 | 2702, 2928 | 0.03, 0.07, with the next three rows |
| New, `GET` | 2194, 1978 | 2391, 2387 | |
| Valkey, `MGET` | 183, 180 | 913, 766 | |
| Valkey, `GET` | 277, 191 | 742, 634 | |
| 0.2.0 | 1653, 1688, 1637 | 2355, 2774, 2432 | 0.03, 0.03, 1.88, with the next row |
| 0.2.0, `GET` | 1627, 2192, 1345 | 2042, 2660, 1485 | |

The series' time limit ended the third round of the first four rows before it reported.

## Series 4

New only. No cut-off ran, probably because the VM lacked `nft`.

| `failover`; steal 6.97, 0.08, 0.05 | Slowest lookup, ms | Recovery, s | Slowest update, s | Seconds above 1 ms, of 3 |
|---|---|---|---|---|
| Kill a node | 563, 41, 32 | 1.46, 0.84, 0.97 | 1.14, 0.78, 0.92 | 1.4, 0.4, 0.5 |
| Kill the controller | 82, 63, 42 | 0.86, 0.97, 0.97 | 0.86, 0.89, 0.92 | 0.9, 0.5, 0.4 |
| Pause a node | 67, 45, 35 | 0.97, 0.86, 0.96 | 0.98, 0.84, 0.88 | 0.5, 0.4, 0.4 |
| Pause the controller | 162, 35, 36 | 0.96, 0.89, 0.96 | 0.94, 0.87, 0.88 | 0.7, 0.5, 0.5 |

The medians and ranges in the docs are all three runs of `rolling_restart`, `ranking_tiered`, `cold_batch` and `core_scaling`.
The third run at 8 cores hit the time limit and was repeated in series 5, with 22.8 s of steal time. Two results are not explained:
`cold_batch` counted fewer flash reads than misses in its trials of 0.5 s, and a lookup cost twelve one-core nodes 0.70 to 1.36 us
while it cost nodes of 4 cores 0.75 to 0.80.

## Series 5

It repeated `ranking_memory` and `durable_write` because of the steal time of series 3, and the page reports it. Every system's peak in the main job
rose from round to round, and New ran last in each, which may favor it. The third round of `cached_batch` is also from this series.

| | New | 0.2.0 | Valkey |
|---|---|---|---|
| `ranking_memory`, bounded | 563.0, 602.2, 648.6 | 395.6, 457.8, 524.5 | 274.7, 197.1, 325.7 |
| Peak | 815.9, 961.7, 1041.0 | 588.9, 699.3, 759.5 | 435.6, 524.3, 559.4 |
| Half | 1.38, 1.12, 1.07 | 0.89, 1.08, 1.09 | 1.21, 1.31, 1.42 |
| Steal | 0.42, 0.10, 0.08 | 2.03, 0.08, 0.09 | 0.17, 0.09, 0.07 |
| `durable_write`, peak | 96.7, 109.0, 92.2 | 80.6, 86.4, 91.4 | 47.5, 51.3, 47.4 |
| p99 at half load, ms | 4.0, 36.2, 5.1 | 10.4, 4.7, 7.1 | 24.0, 8.8, 6.9 |

## Runs on a loaded machine

New, at a quarter of the keys, on 16 of 32 vCPUs beside other work (load average 13 to 33, steal up to 30 s). The page does not use them.

| Figure | Rounds 1, 2 and 3 |
|---|---|
| `hot_partition` peak: unskewed; one key; one partition | 782, 393, 828; 961, 812, 745; 694, 792, 625 |
| `overload` share of the peak: lookups; updates; lookups alone | 1.75, 1.25, 1.92; 0.77, 0.60, 0.82; 0.61, 1.01, 0.66 |
| `bulk_load` p99: undisturbed; load; delete | 573, 161, 1434; 1999, 410, 1368; 655, 8356, 1114 |
| `migration` p99: undisturbed; move; rebalance | 371, 389, 946; 590, 385, 1999; 1630, 537, 1819 |

# Earlier series at 9bb37b0

Here "New" is `9bb37b0`, and 0.2.0 is `b89ee76`. Both used the generator of `9bb37b0`.
There were two series, each on a new 32-vCPU VM. Rates are keys/s per server core and latencies are microseconds, unless
a column says otherwise. Steal is seconds over all vCPUs during the whole case.

The page used to report the second series. In the first, steal time rose to 7-43 s per case from the middle on, and then no
system had any rate within 1 ms. That VM was also slower while it was quiet: the 0.5 M lookups/s per core of
`operation_cost` exceeded both versions' peak. In those saturated runs an update cost the new version more than 0.2.0
(18.3 and 20.8 us against 16.6 and 16.2), and its update p99 was higher and its lookup p99 lower. The second series
has the opposite result for the cost. The cause was not investigated.

## ranking_memory

`--trial-seconds 1`, so the confirmation lasts 10 s. "Half" is the peak with half of the generator's threads, relative
to the peak. It is above 1 for every system in series 2, so 16 threads understate each peak.

| Series, round | System | Within 1 ms | Peak | Half | p50 | p99 | p99.9 | p99.99 | Update p99 | Busy CPUs | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, 1 | New | 375603 | 429533 | 1.35 | 153 | 582 | 1221 | 2261 | 19530 | 3.73 | 0.63 |
| 1, 2 | New | 0 | 236883 | 1.40 | | | | | | | 43.23 |
| 1, 3 | New | 0 | 305183 | 0.93 | | | | | | | 30.08 |
| 1, 1 | 0.2.0 | 281400 | 417683 | 0.97 | 131 | 442 | 893 | 1958 | 15532 | 3.00 | 2.59 |
| 1, 2 | 0.2.0 | 273022 | 472033 | 0.83 | 153 | 569 | 975 | 1458 | 19792 | 3.26 | 0.51 |
| 1, 3 | 0.2.0 | 0 | 263683 | 1.04 | | | | | | | 32.65 |
| 1, 1 | Valkey | 106005 | 410617 | 0.96 | 340 | 959 | 2212 | 3932 | 1171 | 2.57 | 0.40 |
| 1, 2 | Valkey | 115195 | 394817 | 0.98 | 336 | 950 | 1597 | 2572 | 1180 | 2.68 | 0.12 |
| 1, 3 | Valkey | 0 | 272417 | 0.85 | | | | | | | 7.17 |
| 2, 1 | New | 496317 | 694183 | 1.23 | 105 | 317 | 432 | 631 | 5407 | 3.59 | 0.09 |
| 2, 2 | New | 579345 | 687600 | 1.20 | 96 | 301 | 404 | 610 | 7537 | 3.82 | 0.07 |
| 2, 3 | New | 513832 | 674650 | 1.21 | 116 | 334 | 453 | 754 | 7799 | 3.82 | 0.21 |
| 2, 1 | 0.2.0 | 460350 | 591467 | 1.18 | 95 | 262 | 371 | 520 | 13959 | 3.48 | 0.08 |
| 2, 2 | 0.2.0 | 420488 | 713333 | 1.11 | 94 | 268 | 422 | 2769 | 12255 | 3.14 | 0.22 |
| 2, 3 | 0.2.0 | 347287 | 559483 | 1.18 | 97 | 259 | 375 | 750 | 9110 | 2.98 | 0.69 |
| 2, 1 | Valkey | 290868 | 523517 | 1.48 | 281 | 844 | 1614 | 2605 | 1004 | 4.14 | 0.14 |
| 2, 2 | Valkey | 289328 | 494117 | 1.09 | 309 | 918 | 4522 | 12059 | 1057 | 4.54 | 0.14 |
| 2, 3 | Valkey | 261797 | 513117 | 1.15 | 299 | 827 | 1647 | 2376 | 979 | 4.20 | 0.40 |

## operation_cost

`--trial-seconds 2` in series 1, and 1 in series 2. Failures are failed keys and dropped batches. The case has no
warm-up, and the generator's p99 lag was 3 to 14 ms, so its latencies are not those of a steady state.

| Series, round | System | us per update | us per lookup | Disk B per update | Lookups/s | p99 | Update p99 | Failures | Peak | Steal |
|---|---|---|---|---|---|---|---|---|---|---|
| 1, 1 | New | 18.34 | 0.777 | 2901 | 2984033 | 46137 | 1711276 | 0 | 463450 | 0.54 |
| 1, 2 | New | 20.81 | 0.851 | 3838 | 2997600 | 98042 | 3321889 | 1207 | 475533 | 0.20 |
| 1, 3 | New | Timeout after 60 s | | | | | | | | 19.93 |
| 1, 1 | 0.2.0 | 16.64 | 0.835 | 5048 | 2891683 | 905970 | 1610613 | 0 | 472358 | 0.96 |
| 1, 2 | 0.2.0 | 16.22 | 0.892 | 4686 | 2627800 | 1182794 | 1182794 | 0 | 464075 | 0.23 |
| 1, 3 | 0.2.0 | 30.15 | 1.187 | 6131 | 2174033 | 2583691 | 3892314 | 30564 | 287758 | 32.37 |
| 2, 1 | New | 8.24 | 0.532 | 2235 | 3002167 | 33554 | 85459 | 0 | 822050 | 0.04 |
| 2, 2 | New | 8.04 | 0.539 | 2235 | 2982867 | 14287 | 42992 | 0 | 825133 | 0.03 |
| 2, 3 | New | 8.58 | 0.513 | 2240 | 2990500 | 44040 | 100663 | 0 | 732600 | 0.03 |
| 2, 1 | 0.2.0 | 12.07 | 0.595 | 4071 | 3012200 | 36176 | 69206 | 0 | 615333 | 0.09 |
| 2, 2 | 0.2.0 | 11.60 | 0.615 | 4047 | 3009200 | 46399 | 94372 | 0 | 646367 | 0.20 |
| 2, 3 | 0.2.0 | 10.84 | 0.594 | 4021 | 3000767 | 22544 | 36700 | 0 | 639083 | 0.12 |

## The other cases

Series 2 only, without 0.2.0. Cells list rounds 1, 2 and 3. No listed run had a failure, and steal was at most 0.12 s.

| `failover` | Recovery, s | Slowest lookup, s | Slowest update, s | Seconds with a p99 above 1 ms, of 5 |
|---|---|---|---|---|
| Kill a node | 1.462, 1.285, 1.269 | 1.429, 1.297, 1.190 | 1.115, 0.985, 0.908 | 1.5, 1.3, 1.3 |
| Kill the controller | 1.669, 1.349, 1.658 | 1.595, 1.269, 1.624 | 1.034, 1.035, 1.050 | 1.7, 1.4, 1.7 |
| Pause a node | 1.472, 1.463, 1.670 | 1.430, 1.416, 1.592 | 1.107, 1.039, 1.084 | 1.5, 1.5, 1.7 |
| Pause the controller | 1.473, 1.262, 1.343 | 1.418, 1.219, 1.252 | 1.207, 1.036, 1.048 | 1.5, 1.3, 1.4 |

| Case | Within 1 ms | Peak | Half | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|
| `cached_batch` | 2366800, 2283000, 2415600 | 2787400, 3027000, 2869800 | 0.96, 0.89, 0.99 | 174, 155, 155 | 950, 762, 889 | 1778, 1090, 1393 |
| The same, `GET` | 2073800, 2006400, 2224600 | 2545200, 2396400, 2362400 | 1.00, 1.06, 1.14 | 125, 132, 142 | 655, 860, 741 | 950, 1442, 1130 |
| Valkey, `MGET` | 289800, 338600, 431400 | 693400, 810800, 802800 | 1.18, 1.24, 1.15 | 222, 201, 214 | 852, 553, 889 | 1360, 864, 1245 |
| Valkey, `GET` | 308400, 465600, 456600 | 943800, 1029800, 1023400 | 1.07, 0.92, 0.98 | 213, 240, 217 | 741, 975, 750 | 1163, 1376, 999 |
| `ranking_tiered` | 18317, 31550, 22767 | 82150, 86333, 73650 | 1.05, 1.19, 1.34 | 444, 379, 389 | 995, 946, 856 | 1171, 1090, 1106 |
| The same at 150 k/s; hit ratio 0.782 | | | | 432, 338, 410 | 995, 922, 877 | 1548, 1810, 1057 |
| `durable_write` | | 82433, 89033, 76067 | 1.35, 1.04, 1.05 | 1901, 2056, 2056 | 3670, 3359, 4260 | 4817, 4424, 4981 |
| Durable Valkey | | 60200, 43700, 46567 | 0.72, 0.85, 0.79 | 4522, 4260, 4391 | 11076, 9241, 9372 | 12648, 13173, 13500 |

At half load, `durable_write` kept 2.158, 2.493 and 2.366 CPUs busy for 243600, 267900 and 224400 updates/s.
Valkey used 3.242, 2.865 and 2.944 CPUs for 174800, 132600 and 148200.

# The figures published with 0.2.0

This is the previous docs/performance.md, with the targets of that time. It has the latest figures of the cases
that were not measured again.

## Summary

| Case | Target | Result | Met |
|---|---|---|---|
| `ranking_memory` | 1 M lookups/s per core | 0.51 M, with an update p99 of 15 ms | No |
| | 5x Valkey | 1.75x within 1 ms; 0.99x at peak | No |
| `ranking_tiered` | p99 <= 1 ms at 150 k lookups/s | 0.86, 0.95 and 1.03 ms | In two of three runs |
| | 2x Kvrocks with the same memory | 5.1x at peak | Yes |
| `cached_batch` | 5x Valkey's best | 4.4x at peak, on a busy VM; 3.0x on an idle one† | No |
| `cold_batch` | 85% of fio's IOPS | 58 to 66%† | No |
| | One read per lookup | 1.00 per miss† | Yes |
| | 3x Kvrocks per CPU second | About 1.4x† | No |
| `single_get` | p50 <= 1.5x bare TCP | 1.2x | Yes |
| `fleet_fanout` | 90% of the bare TCP message rate | 94%† | Yes |
| | p99.99 <= 1 ms at 150 k lookups/s | 0.38 ms† | Yes |
| `hot_partition` | Within 10% of the unskewed rate | One key: 105%. One partition: 87%† | One key only |
| | Busiest core <= 1.25x the mean | One key: 1.12. One partition: 1.09† | Yes, except one run at 1.34 |
| | 4.5 M lookups/s from one partition | 5.4 M† | Yes, except one run at 4.0 M |
| `cleaning` | Read p99 <= 1.2x | 0.91x† | Yes |
| | Write amplification <= 1.4 | 1.46† | No |
| `durable_write` | 2x Valkey per core | 1.8x | No |
| | p99 <= 5 ms at half load | 4.4 and 6.8 ms | In one of two runs |
| `bulk_load` | Read p99 <= 1.5x | Load: 1.53x. Delete: 1.16x† | Delete only |
| `migration` | Read p99 <= 1.5x | Move: 1.04x. New node: 0.98x† | Yes |
| | A slot is held <= 50 ms | The slowest write took 23 to 30 ms† | Yes |
| `failover` | 1.5 s; 3 s with the etcd leader and the controller | See [failover time](figures-of-earlier-manuals.md#failover-time) | Yes |
| `footprint` | Index <= 32 B per key | 30.87 B† | Yes |
| | Restart >= 3 M keys/s per core | 2.6 M until healthy; 4.0 M for the replay alone† | No |

† Measured separately, on another commit. The case's section gives the method.

Other pages have the figures for [more cores and nodes](../../../docs/performance.md), [TLS](figures-of-earlier-manuals.md#cost-of-tls),
the [C++ client](figures-of-earlier-manuals.md#batches-for-many-nodes), the [Python client](figures-of-earlier-manuals.md#python-client) and
[import and export](figures-of-earlier-manuals.md#bulk-commands).

## Hardware and method

| | |
|---|---|
| Machine | An otherwise idle VM on a shared host: 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18 |
| Disk and network | All nodes share one virtio disk with ext4, and communicate over loopback |
| Versions | slotkv `8a74b75`, baseline `43b5446`, Valkey 9.1.0, Kvrocks 2.14.0 |
| Generator | That of `8a74b75` for every system. 16 threads on their own CPUs; 4 for one server core, 1 in `single_get` |

```sh
make build && scripts/install_packages.sh bench
micromamba create -y -p /opt/peers -c conda-forge valkey-server kvrocks
/usr/bin/python3 -m benchmarks run CASE --only SYSTEM --trial-seconds 2 --repeats 1 --no-limits \
    --peer-directory /opt/peers/bin
```

For the baseline, `--bin-directory` holds its `slotkv` and `slotkv-server`. The systems took turns for
three rounds. Cells give the median and range. Ratios are ratios of medians, and rates and ratios are
truncated. No answer was wrong, and no request failed in a measurement whose latency is listed.
`durable_write` had only two rounds, and one for Valkey. `cached_batch` and `single_get` ran with `--short` instead of
`--trial-seconds 2`, on a second VM of the same kind, beside builds and tests (load average about 10).

One binary's rate within 1 ms varies by up to 2.2 times between runs of the main job, and a p99.99 rests on
a few batches. Rates count keys as drawn; in the main job, 88% of them are distinct within their batch and are sent.

## Throughput

Thousands of keys per second per server core.

| Case | slotkv | Baseline | Ratio | Peer | Ratio |
|---|---|---|---|---|---|
| `ranking_memory`, p99 <= 1 ms | 516 (298-652) | 368 (268-399) | 1.39 | 293 (216-326) | 1.75 |
| `ranking_memory`, peak | 521 (516-652) | 496 (482-590) | 1.05 | 526 (491-541) | 0.99 |
| `ranking_tiered`, p99 <= 1 ms | 19 (18-21) | Not run | | No rate | |
| `ranking_tiered`, peak | 84 (79-84) | Not run | | 16 (15-19) | 5.1 |
| `durable_write`, peak | 85 (79-91) | 49 (47-52) | 1.72 | 47 | 1.81 |
| `cached_batch`, p99 <= 1 ms | 2,460 (1,504-2,498) | 2,375 (1,803-2,531) | 1.03 | 24 (21-71), `MGET` | |
| `cached_batch`, peak | 2,990 (2,594-5,236) | 3,675 (2,650-3,825) | 0.81 | 664 (580-846), `GET` | 4.4 |
| Pipelined `GET`, p99 <= 1 ms | 2,303 (2,023-2,787) | 2,031 (1,769-2,420) | 1.13 | 27 (0-199) | |
| Pipelined `GET`, peak | 2,298 (2,172-2,873) | 3,093 (2,798-3,144) | 0.74 | 664 (580-846) | 3.4 |

The ranges of `ranking_memory` overlap the baseline's. Its limit of 1 ms applies to lookups only: in the
run that reached 652 k, the updates had a backlog and a p99 of 1.3 s, so that rate is not shown to be sustainable.
In the two other runs, one core of the busiest node read 1.5 and 1.6 times the node's mean at the peak.

`2021845` gives [writes a share of a saturated core](../../decisions/frontend/overload.md), and has not run on an idle VM. In three rounds on
the busy one, with `--short` and 7 generator threads, its rate within 1 ms was 218 (210-371) against 115 (77-344) for
`8a74b75`, and its peak 644 (398-685) against 556 (464-593). One run at full size there reached 393, and 425 at peak.

The read-only peaks are below the baseline's, with overlapping ranges, and Valkey's rate within 1 ms is too unstable on the
busy VM for a ratio. On an idle VM, in three runs at `e704dbe`, the `cached_batch` peak was 2,918 (2,280-3,292), or 3.0 times
Valkey's 960 (949-1,028).

slotkv logs every update durably on three replicas; the peers do less:

- In `ranking_memory`, Valkey has six primaries, no replica and no persistence.
- In `ranking_tiered`, Kvrocks has one copy and does not sync its log.
- In `durable_write`, Valkey has two replicas and `appendfsync always`, and acknowledges a write
  before the replicas have it.

## Latency

Microseconds per batch.

| Case | p50 | p99 | p99.9 | p99.99 | Update p99 |
|---|---|---|---|---|---|
| `ranking_memory`, highest rate within 1 ms | 126 (107-128) | 498 (330-643) | 1,999 (549-2,359) | 2,884 (987-4,227) | 15,204 (7,504-1,342,177) |
| The same, baseline | 147 (132-168) | 909 (799-922) | 1,499 (1,475-1,556) | 2,048 (1,950-2,089) | 13,631 (12,517-17,564) |
| The same, Valkey | 289 (268-319) | 844 (729-885) | 1,466 (1,180-1,671) | 1,892 (1,696-2,540) | 1,008 (950-1,008) |
| `ranking_tiered`, 150 k lookups/s | 399 (383-414) | 958 (868-1,032) | 1,180 (999-1,991) | 1,422 (1,054-3,248) | 2,834 (2,261-3,129) |
| `durable_write`, half of its peak | 2,507, 2,523 | 6,881, 4,456 | 8,389, 5,210 | 9,144, 5,644 | |
| The same, baseline | 1,630, 1,401 | 9,961, 9,830 | 12,321, 10,682 | 12,983, 11,942 | |
| The same, Valkey | 3,637 | 7,340 | 10,355 | 11,983 | |
| `single_get` | 17.4 (10.9-19.7) | 37.1 (16.3-38.4) | 112 (64.3-135) | 154 (102-189) | |
| The same, bare TCP | 14.5 (14.2-15.8) | 30.2 (25.1-34.3) | 109 (108-111) | 165 (162-291) | |
| The same, Valkey, two runs | 29.1, 32.1 | 75.8, 79.4 | 134, 142 | 228, 367 | |

slotkv polls while it has traffic, so it used all 6 CPUs in both ranking cases. Valkey used 4.3
(3.7-4.5). Every lookup of `ranking_memory`, which has 3 M keys, hit the cache.

## Reads from flash

`ranking_tiered` has 8 M keys and a memory limit of 549 MiB per node.

| | slotkv | Kvrocks |
|---|---|---|
| Peak resident memory of all nodes, MiB | 1,497 (1,496-1,498) | 1,459 (1,443-1,465), and 18 of page cache |
| Cache hit ratio | 0.81 | |
| Lookups served of 150 k/s offered | All | 62 k/s (59-85), with a p99 of 2.7 to 3.4 s |
| Lowest p99 at any tested rate, us | 811 (799-860) | 4,773 (4,687-6,597) |
| Peak, k lookups per CPU second | 84 (81-85) | 38 (37-39) |

The 1 ms is marginal. In the search, which follows a run at peak load, 9 of 33 trials up to 162 k lookups/s had
a p99 of 1.3 to 13.6 ms, and the highest rate within 1 ms was 108 to 129 k/s in all. fio has a
[p99 of 700 us](../storage/device-limits.md) for similar bursts of reads.

`cold_batch` was [measured separately](../../decisions/storage/flash-read-cost.md), with 2 M keys and 137 MiB per node, in three
runs of 0.8 s. It reached 102 to 109 k reads/s against fio's 164 to 176 k/s; [earlier runs](../storage/device-limits.md) at full size reached 73 to 92% of fio.
On another VM it served 31 to 33 k lookups per CPU
second; Kvrocks served 22 k in [one earlier run](../../decisions/frontend/read-throughput.md#reads-from-flash).

## Many connections

`fleet_fanout` has one server core, 3,400 connections and 1 to 5 keys per message. It was
[measured separately](../../decisions/frontend/read-throughput.md#many-connections), in short runs on an idle VM.

| | slotkv | Bare TCP |
|---|---|---|
| Peak, k messages/s | 106 (103-106) | 113 (102-123) |
| p99.99 at 50 k messages/s, us | 383 (350-664) | 408 |

## Skew

This and the following sections were measured separately, at `e704dbe`, in three runs with `--short`.

`hot_partition`, in thousands of lookups per second per server core:

| Load | p99 <= 1 ms | Peak | Busiest core / mean of its node |
|---|---|---|---|
| Unskewed | 571 (496-691) | 587 (569-739) | 1.14 (1.08-1.38) |
| 15% on one key | 600 (499-641) | 616 (513-658) | 1.12 (1.03-1.34) |
| 15% on one partition | 498 (351-621) | 513 (368-643) | 1.09 (1.03-1.14) |
| Only lookups of one partition, on a 2-core node | 2,705 (2,042-2,718) | 3,325 (2,860-3,482) | 1.00 (1.00-1.01) |

## Reads beside background work

The main job's read p99 at 150 k lookups/s, in microseconds:

| Work | Undisturbed | During it | Ratio | Seconds |
|---|---|---|---|---|
| Bulk load of 750 k keys | 162 (145-217) | 249 (229-333) | 1.53 | 5.2 (5.0-5.4) |
| Bulk delete of 750 k keys | 162 (145-217) | 188 (171-260) | 1.16 | 4.7 (4.4-5.0) |
| Move of 1% of the slots | 317 (179-352) | 331 (188-366) | 1.04 | 1.4 |
| Rebalance onto a fourth node | 317 (179-352) | 311 (192-315) | 0.98 | 8.2 (8.2-8.3) |
| Cleaning, disk 50% full | 946 | 864 (688-872) | 0.91 | |
| Cleaning, disk 75% full | 917 | 1,015 (925-1,023) | 1.10 | |

- A rebalance raises the read p99.99 from 471 us (303-1,105) to 6,029 us (2,342-6,225). Its slowest write
  took 23 to 30 ms in [four separate runs](../../decisions/replication/migration.md) with 600 k keys on a busy VM.
- Cleaning was [measured separately](../storage/device-limits.md), with 1 M keys and 125 MiB per node,
  after 8 s of uniform overwrites. Padding is 0.3%. In [three later runs](../../decisions/storage/cleaner-pipeline.md), the
  main job's write amplification was 1.46 (1.37-1.47) on a half-full disk and 2.30 (1.78-2.52) at 75%.

## Footprint

| Keys per node | Index bytes per key | Seconds from start to a healthy cluster | M keys/s per core |
|---|---|---|---|
| 1.25 M | 29.86 (29.85-29.87) | 1.78 (1.44-2.19) | 0.34 (0.28-0.43) |
| 12.5 M | 30.87 (30.87-30.88) | 2.38 (2.29-2.39) | 2.61 (2.61-2.71) |

The restart includes starting etcd, faulting in memory and one lease duration. Measured separately on
a busy VM, [the index alone](../../decisions/storage/index-layout.md) takes 29.3 bytes per key at 5 M keys and 30.0
at 50 M, and [the replay alone](../../decisions/storage/log-recovery.md) loads 4.0 M keys/s (3.8-5.5) on one core.
