# The bounded rate of 0.4.0, and variants that did not raise it

**The suspected regression does not exist, and the target of twice 0.3.0's rate is missed.** No variant below was adopted. All runs are of 2ba0c9c on idle 32-vCPU VMs,
with three 2-core nodes, 16 generator threads and a running cleaner. No answer was wrong.

## Against 0.3.0

[Two searches](lookup-budget.md) had ended at 472 and 638 k, without a baseline. These alternated, with 1.5 M keys, trials of 1.5 s after 0.6 s of warm-up, and confirmations of 5 s.

| k lookups/s per core | 2ba0c9c | dfcd1bf |
|---|---|---|
| Confirmed | 770, 690, 623 | 578, 602, 661 |
| Highest passed trial of 1.5 s | 774, 687, 775 | 724, 755, 730 |
| Peak | 821, 884, 939 | 731, 943, 893 |

The difference arises mostly in the confirmation, which lowers the rate in steps of 8% or more. Every failed trial of both commits exceeded the updates' limit.

## What ends a search

`INFO` was sampled every 25 ms at 90% of the peak. At the start of each of three write backlogs, a core was 98 to 100% busy while the least loaded was at 67 to 74%. The time per key of
one core varied between 0.6 and 0.95 us. Disk writes took at most 0.2 ms on average, and the cleaner's urgency stayed below its throttling level. That fits the
[earlier finding](main-job-limits.md) that the slowest vCPU sets the rate. In two of the three, the node's other core had spare time, which the balancer's tick of 50 ms is too slow to use.

New connections were the expected cause. Only 2 of the 13 failed trials of 2ba0c9c were late for the first two intervals of 100 ms, and two more for the first alone. Their confirmations and placement are unchanged.

## Variants

Temporary switches selected each variant in one running cluster, in random order, seven times each.

| Variant | Peak, k per core | Lookup p99 there, us | At 914 k: busy ns per lookup | Update p99, ms |
|---|---|---|---|---|
| Unchanged | 863 (734-1,017) | 823 | 974 | 255 (44-721) |
| A: commit tasks run until the next poll, up to 200 us | 851 (764-1,124) | 1,327 | 974 | 373 (29-822) |
| Polls up to 600 us apart | 860 (795-1,000) | 1,425 | | |
| Polls spaced from 15 points less utilization | 797 (738-848) | 1,466 | 970 | 203 (83-562) |
| A write window of 2 MiB | 823 (717-909) | 1,180 | | |
| B: no early poll for submissions | 834 (742-928) | 1,057 | | |
| A, B, polls up to 500 us apart and from 10 points less | 876 (800-914) | 1,253 | | |
| C: followers do not delay a busy leader's entries | | | 975 | 419 (40-872) |
| That combination with C | | | 919 | 80 (10-583) |

The last row is the only lead: two of its trials met the updates' limit, and none of the others did. Its bounded rate was not measured, nor that of a faster balancer.

Four builds with 750,000 keys took turns for 11 trials each. The noise hides any gain below about 10%, so the earlier 4% of link-time optimization is neither confirmed nor refuted.

| Build; each includes the previous | Peak, k per core | Busy ns per lookup |
|---|---|---|
| Release | 961 (720-1,139) | 929 |
| Link-time optimization | 918 (821-1,128) | 935 |
| The heap on huge pages | 1,029 (635-1,149) | 878 |
| The code on huge pages | 900 (646-1,086) | 938 |

## Profile

One `cpu-clock` profile at 450 k per core on a busy machine, in percent of all samples. The cores were 71 to 77% busy.

| Part | Share |
|---|---|
| `send()`, with the loopback's receive path; 4.3 of it clears socket pages | 21 |
| `recv()` | 5.4 |
| Ring polls and disk submission | 3 |
| Gets: routes, index and copies | 13.5 |
| Admitting and applying writes | 14 |
| Parsing writes, passing them between cores, and input from peers | 7 |
| Cleaner | 1.6 |

The kernel has about 40% of the busy time, so doubling the rate needs fewer messages per batch, not only faster code.
