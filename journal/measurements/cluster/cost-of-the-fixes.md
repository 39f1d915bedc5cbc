# Cost of the bug fixes to the main job

`d1dd217` precedes the fixes, and `6581b23a` is 66 commits later. They ran alternately on a separate machine of 32 vCPUs
(AMD EPYC, otherwise idle, on a shared host), three times each, without warm-up runs. Each used its own release build and generator.

```sh
make build && scripts/install_packages.sh bench
/usr/bin/python3 -m benchmarks metric ranking_memory --size-divisor 2
```

Three nodes of 2 cores held 1.5 M keys on three replicas, and the generator had 16 threads. Trials took the default 3 s, and each
confirmation 30 s. The table lists every run in order. Rates are in k lookups/s per core; latencies are at the bounded rate.

| Run | Commit | Bounded rate | Peak | Peak with half the generator threads / peak | Batch p99, us | Batch p99.99, us | Update p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | `d1dd217` | 592.7 | 728 | 1.32 | 412 | 901 | 15.3 |
| 2 | `6581b23a` | 580.7 | 890 | 1.07 | 426 | 807 | 14.6 |
| 3 | `d1dd217` | 571.3 | 740 | 1.28 | 369 | 791 | 15.1 |
| 4 | `6581b23a` | 570.0 | 913 | 0.985 | 346 | 1,475 | 14.5 |
| 5 | `d1dd217` | 578.8 | 836 | 1.15 | 301 | 741 | 14.5 |
| 6 | `6581b23a` | 539.7 | 828 | 1.04 | 483 | 1,769 | 16.5 |

Every run exited with status 0, and none had a failed key or dropped batch at its bounded rate. Steal time was at most 0.26 s per search.

- The later commit had the lower bounded rate in all three pairs, by 2.0, 0.2 and 6.8%, and its median is 0.2% below the earlier
  commit's range. The ranges overlap, so three runs neither establish nor exclude a cost of a few percent.
- Its higher peak is no evidence of a gain: with half the generator threads, `d1dd217` reached about 950 to 960 k, and `6581b23a` 860 to 950 k.
- An earlier measurement gave 711 k (657 to 721) for `d1dd217`. The same commit is 19% lower here. The cause was not investigated;
  compare only within this table.

## Figures

| Median and range | `d1dd217` | `6581b23a` | Ratio |
|---|---|---|---|
| Bounded rate, k lookups/s per core | 579 (571-593) | 570 (540-581) | 0.985 |
| Peak, k lookups/s per core | 740 (728-836) | 890 (828-913) | 1.20 |
| Batch p99, us | 369 (301-412) | 426 (346-483) | 1.15 |
| Update p99, ms | 15.1 (14.5-15.3) | 14.6 (14.5-16.5) | 0.97 |

The ranges overlap in every row.

## After the further fixes

`1f90c307` adds the fixes of imports, resends, background work and the control plane. The method was the same, on another machine, and no run had a failed key or dropped batch.

| Run | Commit | Bounded rate | Peak | Batch p99, us | Batch p99.99, us | Update p99, ms | Steal time, s |
|---|---|---|---|---|---|---|---|
| 1 | `d1dd217` | 487.8 | 870 | 537 | 3,621 | 19.4 | 14.3 |
| 2 | `1f90c307` | 492.1 | 695 | 537 | 1,868 | 18.4 | 6.0 |
| 3 | `d1dd217` | 512.7 | 740 | 444 | 1,466 | 16.5 | 7.2 |
| 4 | `1f90c307` | 520.6 | 797 | 315 | 668 | 14.4 | 0.3 |
| 5 | `d1dd217` | 525.9 | 957 | 383 | 1,343 | 14.2 | 0.3 |
| 6 | `1f90c307` | 552.8 | 887 | 377 | 1,343 | 15.6 | 0.2 |

The medians of the bounded rate are 513 and 521, and those of the peak 870 and 797; all ranges overlap. The rate rose with every run, and the host was busy in the first three, which favored the later commit. A cost of a few percent is again not excluded.

## Shortly before the release

`5add92b8` adds the resend filter, the waits for the clock and the witnesses of clusters without racks. The method was the same, on a third machine, and no run had a failed key or dropped batch.

| Run | Commit | Bounded rate | Peak | Batch p99, us | Batch p99.99, us | Update p99, ms | Steal time, s |
|---|---|---|---|---|---|---|---|
| 1 | `d1dd217` | 636.7 | 708 | 446 | 2,605 | 15.2 | 5.8 |
| 2 | `5add92b8` | 658.0 | 808 | 406 | 1,024 | 16.5 | 1.6 |
| 3 | `d1dd217` | 694.4 | 823 | 485 | 1,253 | 15.5 | 0.4 |
| 4 | `5add92b8` | 636.0 | 924 | 393 | 1,368 | 14.2 | 0.6 |
| 5 | `d1dd217` | 587.5 | 850 | 270 | 1,065 | 14.3 | 0.7 |
| 6 | `5add92b8` | 723.7 | 758 | 516 | 4,653 | 18.7 | 0.2 |

The medians of the bounded rate are 637 and 658, and those of the peak 823 and 808; all ranges overlap. One commit's runs differ by up to 18%, so these runs show no cost and exclude only a large one. Three nodes do not show the additional messages of larger clusters without racks.
