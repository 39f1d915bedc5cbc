# The main job with hedging and the commit window

**On three nodes, the main job is slower at a1184b22 than in release 0.3.0 (dfcd1bf).** The bounded rate fell by 17% and the peak by 21%.
With `follower_reads` off in the client, the bounded rate fell by 6%, which is within the release's range, and the peak did not fall. [Hedging on a loaded cluster](../../decisions/replication/leases-under-load.md) has the later trace and fixes.

The question arose from lookup p99s of 7 to 129 ms near the peak, after [hedging](../../decisions/client/hedging.md),
[standing read leases](../../decisions/replication/standing-read-leases.md) and the [commit window](../../decisions/replication/commit-window.md) became defaults.

| Median (range) of three runs; rates are lookups/s per core | 0.3.0 | a1184b22 | 0.3.0, `off` | a1184b22, `off` |
|---|---|---|---|---|
| Bounded rate, k | 703 (638-748) | **581 (484-595)** | 718 (670-742) | 673 (669-678) |
| Peak, k | 838 (753-857) | **666 (662-795)** | 864 (857-932) | 880 (855-1,006) |
| Lookup p99 at the peak, ms | 1.9 (1.0-2.0) | **9.0 (8.1-10.2)** | 1.2 (0.9-1.5) | 1.0 (0.8-1.3) |
| Lookup p99 at 500 k, ms | 0.27 (0.27-0.36) | **3.3 (1.9-10.7)** | 0.24 (0.21-0.29) | 0.26 (0.21-0.26) |
| Update p99 at 500 k, ms | 4.6 (4.3-5.5) | **181 (171-183)** | 3.7 (3.6-4.8) | 8.1 (7.9-8.1) |
| Update p99 at 250 k, ms | 2.4 (2.2-2.8) | 13.0 (12.9-13.3) | 2.4 (2.4-2.5) | 11.7 (11.4-11.7) |
| Busy CPUs at 250 k | 2.43 (2.35-2.48) | 2.08 (1.89-2.13) | 2.24 (2.22-2.37) | 1.72 (1.65-1.80) |

The search used trials of 1 s and no confirmation of 30 s, so all bounded rates are optimistic. By default, a1184b22 exceeded both latency limits in
every run of 3 s at 500 k. Its sustained bounded rate is therefore below 500 k.

## Method

Both commits ran alternately on an otherwise idle 32-vCPU AMD EPYC VM, each with its own release build, runner and generator. A large file was written and deleted first.
A script called the runner's `Deployer` for `ranking_memory` with `--size-divisor 2 --trial-seconds 1`: three nodes of two cores, and 1.5 M keys.
After `overwrite_until_cleaning`, it ran these steps with `--follower-reads auto`, the default, and then with `off` on the same deployment:

1. `slotkv-bench search`, with its limits of 1 ms for lookups and 20 ms for updates.
2. `slotkv-bench run --duration-seconds 3` with `--rate` 1500000, 3000000 and 0. The last is the peak.

Leases last for 10 s after the last hedging get, so they were still active for about half of a1184b22's search with `off`. That may have lowered its result.
The closest standard command is `python3 -m benchmarks metric ranking_memory --size-divisor 2 --trial-seconds 1`.

## Every run

No answer was wrong and no request failed. Steal time was at most 0.1 s per step, except for 0.87 s in the first search of 0.3.0. The hit ratio was 1.000.
Each cell has runs 1, 2 and 3. "Bounded" is the search's best trial.

| Step | k/s per core | p50, us | p99 | p99.9 | p99.99 | Update p99, ms | Busy CPUs | Held reads |
|---|---|---|---|---|---|---|---|---|
| 0.3.0: bounded | 638, 703, 748 | 238, 220, 237 | 565, 557, 582 | 688, 688, 713 | 778, 942, 885 | 10.1, 14.3, 14.5 | 5.05, 5.03, 5.18 | 0, 0, 0 |
| 250 k | 247, 248, 250 | 94, 82, 75 | 233, 207, 182 | 336, 283, 268 | 494, 385, 403 | 2.8, 2.4, 2.2 | 2.48, 2.43, 2.35 | 0, 0, 0 |
| 500 k | 499, 500, 497 | 125, 95, 86 | 358, 274, 266 | 487, 379, 410 | 782, 485, 573 | 5.5, 4.3, 4.6 | 4.16, 3.84, 3.57 | 0, 0, 0 |
| Peak | 753, 857, 838 | 406, 387, 385 | 1909, 979, 1958 | 2638, 1491, 2572 | 3293, 2818, 2900 | 57.7, 47.2, 54.8 | 5.44, 5.43, 5.18 | 1, 1, 0 |
| a1184b22: bounded | 581, 484, 595 | 167, 92, 95 | 537, 266, 371 | 1696, 426, 651 | 2523, 864, 1507 | 11.1, 10.4, 9.1 | 4.64, 3.75, 4.21 | 2415, 0, 528 |
| 250 k | 250, 251, 251 | 91, 89, 72 | 240, 226, 186 | 356, 319, 261 | 522, 483, 397 | 12.9, 13.3, 13.0 | 2.13, 2.08, 1.89 | 0, 0, 0 |
| 500 k | 505, 501, 502 | 123, 110, 95 | 1917, 3277, 10748 | 11534, 11403, 13369 | 13697, 14811, 17695 | 182.5, 181.4, 170.9 | 4.20, 4.05, 4.02 | 14144, 15943, 36594 |
| Peak | 662, 666, 795 | 410, 410, 395 | 10224, 9044, 8061 | 11207, 11141, 10617 | 12517, 12190, 11403 | 55.6, 57.4, 45.4 | 5.57, 5.59, 5.52 | 103175, 90352, 91124 |
| 0.3.0, `off`: bounded | 670, 742, 718 | 183, 136, 127 | 502, 473, 406 | 766, 573, 522 | 1188, 647, 623 | 7.5, 8.7, 8.7 | 4.86, 4.72, 4.59 | 0, 0, 0 |
| 250 k | 249, 251, 251 | 88, 71, 73 | 214, 179, 178 | 319, 264, 266 | 561, 362, 369 | 2.5, 2.4, 2.4 | 2.37, 2.22, 2.24 | 0, 0, 0 |
| 500 k | 500, 502, 500 | 96, 81, 82 | 289, 237, 214 | 432, 334, 303 | 553, 594, 403 | 4.8, 3.7, 3.6 | 3.72, 3.46, 3.54 | 0, 0, 0 |
| Peak | 857, 864, 932 | 393, 387, 383 | 1532, 1180, 926 | 2867, 1679, 1393 | 3342, 5931, 1712 | 49.3, 54.5, 44.3 | 5.46, 5.32, 5.47 | 19, 214, 0 |
| a1184b22, `off`: bounded | 678, 669, 673 | 140, 156, 101 | 449, 449, 403 | 602, 569, 545 | 762, 680, 672 | 8.1, 10.9, 8.0 | 4.40, 4.65, 4.16 | 0, 1, 0 |
| 250 k | 252, 251, 250 | 86, 77, 69 | 215, 196, 183 | 313, 373, 272 | 561, 4981, 385 | 11.4, 11.7, 11.7 | 1.72, 1.80, 1.65 | 0, 0, 0 |
| 500 k | 500, 502, 502 | 96, 90, 76 | 264, 260, 211 | 362, 358, 315 | 461, 520, 449 | 8.1, 8.1, 7.9 | 3.39, 3.45, 3.05 | 0, 0, 0 |
| Peak | 880, 855, 1006 | 389, 391, 379 | 1020, 1262, 836 | 1712, 2294, 1368 | 5669, 2818, 3162 | 48.8, 48.8, 42.7 | 5.45, 5.49, 5.49 | 454, 162, 11 |

## The cause

A second VM ran 0.3.0 alternately with 4d1601a3, which adds prefetching to a1184b22. Temporary switches selected the variants below.
Each had runs of 3 s at 500 k, at 650 k and at the peak, in the table's order. The variants with D shared a second deployment.

| Switch | Change |
|---|---|
| L | The client keeps the leases active, but sends no get to a follower. |
| A | `HedgeGets` falls back to the leader after the hedge delay, instead of after 50 ms. |
| C | `RouteGet` keeps first attempts at a leader of `Rank::kLate`. |
| D | `kMinCommitTimeout` is 20 ms instead of 2. |

**This VM's host was overloaded, so these are indications only.** The vCPUs waited for 5 to 988 s per run, against 0.1 to 1.5 s on the first VM, and 0.3.0 was slower
even without steal time. The first run of 4d1601a3 timed out before its last step. No answer was wrong. The list uses only steps with at most 0.7 s of steal time.

- **Gets at followers cause the long tail at the peak.** In two runs, L had a p99 of 0.9 and 1.3 ms at 609 and 733 k. The default had 10.9 and 10.7 ms at 489 and 559 k.
- Leases may have a cost of their own. With L, the update p99 at 500 k was 90 and 165 ms. But 0.3.0 had 9 and 119 ms in two steps at that rate.
- I expected A to be the fix. It lowered the p99 at the peak to 1.7 ms, but at 500 k it saturated the cores and doubled the update p99. C did not prevent that.
- D met both limits at 500 k in one run, and had a p99 of 11 ms at 650 k. Its p50 suggests that the machine was faster then, so it needs a repeat.

The p99 at the peak equals `kFollowerWaitTimeout`, 10 ms. The code suggests this cycle, which was not traced. A hedged get of an invalidated key waits at a follower.
The client ranks that node as late and sends the keys that it leads to other followers, where more gets wait. Repeating the held reads takes CPU time from the commits that they await.
The next experiments are D on an idle host, and a ranking that ignores the time for which a follower holds a get.

Each cell has runs 1, 2 and 3. "Failures" counts failed keys and dropped batches.

| Step | k/s per core | p99, us | Update p99, ms | Busy CPUs | Held reads | Failures | Steal, s |
|---|---|---|---|---|---|---|---|
| 0.3.0: 500 k | 502, 506, 500 | 494, 448791, 3408 | 9, 1451, 84 | 4.41, 5.40, 4.56 | 1, 151812, 51 | 0, 0, 0 | 0.5, 15.8, 3.1 |
| 650 k | 633, 520, 649 | 1019216, 2516582, 2785 | 1082, 2248, 112 | 5.50, 5.31, 5.28 | 43656, 79611, 636 | 0, 4869, 0 | 0.4, 14.3, 1.9 |
| Peak | 658, 431, 671 | 1589, 5767, 1163 | 66, 123, 83 | 5.32, 4.55, 5.38 | 327, 15250, 822 | 0, 0, 0 | 0.2, 7.2, 2.4 |
| 4d1601a3: 500 k | 507, 501, 499 | 67633, 14090, 13959 | 667, 575, 292 | 5.71, 5.63, 5.22 | 335765, 158868, 148241 | 0, 0, 0 | 0.1, 0.2, 1.9 |
| 650 k | 613, 657, 446 | 801112, 44564, 1853882 | 1921, 1011, 1686 | 5.95, 5.83, 5.99 | 1030685, 241171, 927561 | 0, 0, 3900 | 0.2, 0.2, 3.5 |
| Peak | 489, 559, 530 | 10879, 10748, 10551 | 67, 63, 73 | 5.36, 5.55, 5.63 | 146295, 115728, 113774 | 0, 0, 0 | 0.1, 0.1, 2.7 |
| L: 500 k | 502, 500, 502 | 651, 561, 8454 | 90, 165, 196 | 4.82, 4.26, 5.22 | 0, 169, 15364 | 0, 0, 0 | 0.4, 0.1, 3.4 |
| 650 k | 618, 647, 525 | 501219, 7864, 1602224 | 1434, 860, 2768 | 5.83, 5.84, 5.33 | 51061, 10692, 391315 | 0, 0, 1871 | 0.7, 0.2, 11.8 |
| Peak | 609, 733, 457 | 860, 1286, 2884 | 72, 61, 110 | 5.56, 5.53, 5.07 | 0, 4, 17193 | 0, 0, 0 | 0.4, 0.1, 4.6 |
| A: 500 k | 493, 502, 332 | 261095, 3293, 1753219 | 1443, 1242, 2550 | 5.98, 5.96, 5.99 | 655478, 640298, 1268692 | 0, 0, 10749 | 0.4, 0.1, 7.2 |
| 650 k | 413, 612, 407 | 2600468, 1786774, 2634023 | 2550, 2139, 2852 | 5.99, 5.96, 5.97 | 885144, 1094970, 883968 | 20738, 0, 23332 | 5.5, 0.1, 6.2 |
| Peak | 111, 606, 414 | 62390, 1663, 3719 | 255, 77, 118 | 4.35, 5.38, 5.10 | 437584, 94839, 104124 | 0, 0, 0 | 24.8, 0.0, 5.1 |
| A, C: 500 k | 242, 504, 396 | 2835350, 3949, 1560281 | 3305, 1267, 2567 | 5.86, 5.91, 5.97 | 1382767, 686783, 1183849 | 31354, 0, 495 | 23.9, 0.0, 7.5 |
| 650 k | 172, 654, 504 | 3388998, 20447, 1920991 | 4077, 2139, 2651 | 5.69, 5.98, 5.98 | 1078412, 1025106, 812047 | 87891, 0, 1729 | 29.1, 0.0, 6.7 |
| Peak | 133, 590, 482 | 41419, 2048, 2441 | 233, 78, 95 | 4.71, 5.36, 5.44 | 447378, 165540, 96383 | 0, 0, 0 | 24.9, 0.0, 4.0 |
| D: 500 k | 192, 501, 479 | 3321889, 301, 541065 | 4396, 12, 2449 | 5.81, 3.35, 5.94 | 1170747, 3903, 1043678 | 55573, 0, 204 | 47.5, 0.0, 7.2 |
| 650 k | 220, 652, 377 | 3422552, 11076, 2332033 | 4094, 197, 3020 | 5.77, 4.44, 5.96 | 1197195, 44758, 1224185 | 69735, 0, 30825 | 46.4, 0.0, 7.4 |
| Peak | 199, 950, 465 | 23462, 5505, 10486 | 200, 34, 125 | 4.78, 5.78, 5.33 | 457792, 50217, 136669 | 0, 0, 0 | 17.4, 0.0, 3.5 |
| D, A: 500 k | 233, 498, 507 | 2667577, 205, 482345 | 3557, 10, 1929 | 5.87, 3.33, 5.98 | 1386266, 0, 958219 | 37604, 0, 0 | 27.9, 0.0, 2.9 |
| 650 k | 193, 650, 443 | 3456106, 127926, 2264924 | 3993, 1770, 2533 | 5.83, 5.97, 6.01 | 1197964, 1018720, 925955 | 80889, 0, 7879 | 32.2, 0.0, 3.5 |
| Peak | 138, 563, 543 | 40108, 2040, 2015 | 545, 77, 84 | 4.40, 5.33, 5.57 | 353224, 78983, 55821 | 0, 0, 0 | 24.9, 0.0, 1.7 |
| D, A, C: 500 k | 222, 500, 505 | 2768241, 3572, 12059 | 3523, 1011, 1367 | 5.78, 5.90, 5.96 | 1230931, 724043, 656191 | 41185, 0, 0 | 32.2, 0.0, 0.6 |
| 650 k | 203, 652, 578 | 3523215, 22020, 1702887 | 3926, 2005, 801 | 5.65, 5.99, 5.99 | 1193529, 1284063, 538460 | 80523, 0, 0 | 29.6, 0.0, 0.4 |
| Peak | 165, 786, 639 | 29622, 1221, 1729 | 220, 55, 69 | 4.69, 5.44, 5.58 | 455572, 54685, 47232 | 0, 0, 0 | 20.8, 0.0, 0.2 |

## The cost of an update

The same runs called `measure_costs` for `operation_cost`, and `measure_fixed_load` for `fleet_machine` with 3,000 connections, both with 1.5 M keys and 3 s.
No row has three runs with little steal time, so none establishes a gain or a loss. In the steps with at most 0.7 s of it:

- A batched update took 14.6 and 18.5 us, against 10.9 in 0.3.0 and a target of 6. The case charges the held reads to the updates.
- At 1/16 of a machine's load per core and with `read-mode=lease`, an update took 141 us and 4.4 KB, against 212 us and 11.3 KB. The targets are 65 us and 3 KB.
- At 1/4, it took 92 us, against a target of 30, and the lookup p99 was 56 ms.

| Case | Busy us per update | Per lookup | Disk bytes per update | Lookup p99, us | Update p99, ms | Failures | Steal, s |
|---|---|---|---|---|---|---|---|
| `operation_cost`: 0.3.0 | 10.9, 16.0, 10.6 | 0.80, 0.92, 0.82 | 2663, 2911, 2595 | 45875, 83886, 63439 | 119, 696, 159 | 0, 0, 0 | 0.1, 7.8, 1.8 |
| 4d1601a3 | 14.6, 18.5, 45.6 | 0.82, 0.70, 0.83 | 2109, 2334, 4969 | 73925, 499122, 985661 | 625, 818, 2382 | 0, 0, 223 | 0.2, 0.1, 6.9 |
| `fleet_machine`, 1/4, `lease`: 0.3.0 | 85, 60, 81 | 16.2, 17.5, 17.9 | 2914, 2935, 2513 | 114295, 120586, 423625 | 15, 30, 68 | 0, 0, 14197 | 1.8, 3.0, 9.8 |
| 4d1601a3 | -125, 82, 92 | 67.2, 18.4, 14.8 | 2679, 3435, 3029 | 1107296, 260047, 55575 | 977, 121, 9 | 779588, 0, 0 | 44.0, 9.3, 0.0 |
| `fleet_machine`, 1/16, `lease`: 0.3.0 | 212, 187, 262 | 18.2, 20.6, 21.9 | 11287, 9431, 6681 | 139, 479, 11010 | 5, 6, 41 | 0, 0, 0 | 0.6, 2.2, 10.4 |
| 4d1601a3 | 37, 355, 141 | 55.9, 22.1, 14.5 | 3633, 5945, 4414 | 22413, 5472, 112 | 79, 37, 12 | 0, 0, 0 | 35.7, 12.4, 0.0 |
| 4d1601a3, default `read_mode`, runs 2 and 3 | 264, 113 | 43.9, 26.9 | 4821, 4240 | 6914, 141 | 37, 12 | 0, 0 | 8.6, 0.0 |
