# What a lookup costs, and what ends the main job's search

**No change made a cached lookup cheaper.** It takes 0.52 to 0.67 us in the read class, and up to 0.08 in polls, against a target of 0.5.

*Idle* figures are from two 32-vCPU AMD Zen 3 VMs, with three 2-core nodes, 1.5 M keys, 16 generator threads and a running cleaner.
The first had `follower_reads` off. *Busy* ones are from a Zen 5 VM beside compilers. No answer was wrong. All builds precede the full commit window on busy cores.

## What ends the search

Mostly the updates do. Two searches on the second VM ended at 472 and 638 k lookups/s per core, with peaks of 562 and 706 k. In the first, the vCPUs waited for the host for 22 s.
Of their nine failed trials, eight exceeded the updates' 20 ms, by up to 12 times, and seven the lookups' 1 ms, by up to 3.5 times. The best trial of the second had cores 78 to 89% busy.

The results are bimodal: 644 k had an update p99 of 19 ms in one trial, and of 107 ms in another. On the first VM, a run at 800 k had cores 80% busy and
a lookup p99 of 510 us. It failed because of three intervals of 100 ms out of 60.

**Failing trials mostly begin badly.** The worst interval was often the first after 0.3 s of warm-up, with up to 470 ms for updates, and 21 to 26 ms for
lookups without any updates. Each trial opens all of its connections at the full rate. On the busy VM, `INFO` showed confirmations and thousands of held reads
for the first 150 ms, and almost none afterwards: a new connection needs [a lease that is newer than its first request](../../../docs/architecture.md#clocks-and-reads). In one of those two runs, a
node's cores also read keys at a ratio of 1 to 4 for 200 ms. A core that is 85% busy drains the backlog slowly, and an update costs more during a backlog.
That these two effects cause the failures is likely, but no experiment removed them.

| Guess | Test on the idle VMs | Result |
|---|---|---|
| Disk stalls | The device's counters, every 1 ms, in 44 trials, with `--state` on a tmpfs | No gap of 12 ms between completed writes. With that file on the disk, stalls are not excluded. |
| TCP timeouts or drops | `/proc/net/netstat` in the same trials | None |
| Kernel workers wait for the polling thread | `schedstat` | Under 0.1 ms per wake-up |

The variants below ran three times each at 93% and at 105% of the peak, for 1.2 s. No trial met both limits, so they show only the speed of recovery.

| Variant | Update p50 at 93%, ms | At 105% |
|---|---|---|
| Unchanged | 342, 242, 6 | 394, 621, 186 |
| A window of 4 MiB for a core's writes, instead of 1 | 562, 478, 633 | 1,028, 487, 403 |
| That window, and polls 600 us apart | 501, 5, 396 | 659, 898, 100 |
| That window, and reads only every 400 us, even on a core without other work | 409, 348, 726 | 562, 675, 629 |
| That window, and time slices of 80 us instead of 20 | 259, 4, 56 | 306, 357, 30 |

Longer slices were better in all six rounds, and in two of three on the first VM with the usual window. Their effect on the bounded rate is unmeasured, and they are not adopted.

## The budget

Shares of busy time in percent, from one profile each on the busy VM, without updates.

| Part | About one message of 29 keys per send | Deep pipelines | Forwarded `GET`s, all nodes |
|---|---|---|---|
| Transmission, with the loopback's receive path | 21 | 27 | 35 |
| Socket pages, the copy and the rest of `send()` | 17 | 17 | 13 |
| `recv()` | 13 | 7 | 9 |
| Values: prefetching and copying | 19 | 17 | 9 |
| Index | 13 | 13 | 6 |
| Routes and validation | 9 | 8 | 7 |
| Parsing, fetches, confirmations and the rest | 8 | 11 | 21 |
| Busy us per key | 0.84 | 0.54; 0.36 in a quieter run | 2.26 |

The kernel has half. Even pipelines that send 130 KB at once did not reach the 0.35 us that twice the main job's rate needs. A forwarded `GET` spends
1.3 us in the kernel alone, so 0.8 us needs answers from the receiving node's own replica.

On that VM, a dependent load from 1 GiB took 420 ns, and one of 29 prefetched loads 48 ns. Copying a cold value took 194 ns with the present prefetching, and 200 to 358 with seven other orders.

Switches changed every 30 ms under the main job. Cells have the median ratio of the time per key, with its quartiles. None was kept.

| Change | Busy | Idle |
|---|---|---|
| Prefetch a stage's routes and slot headers together | 0.95 (0.90-1.00) | 1.01 (0.97-1.03); 1.00 (0.98-1.02) |
| Prefetch both neighbors of an index entry | 0.99 (0.95-1.07) | 1.01 (0.97-1.03) |
| Non-temporal prefetches of values | 1.03 (0.97-1.06) | 1.00 (0.97-1.03) |
| Prefetch values 6 ahead instead of 12 | 1.00 (0.97-1.04) | 1.00 (0.98-1.03) |
| One prefetching pass over the frames of a receive | 1.01 (0.96-1.05) | 1.04 (1.01-1.07) |

## A miss

With 4 M keys and 275 MiB per node, 400 k lookups/s had a hit ratio of 0.82 on the first idle VM. Polls of the ring, which submit and complete the reads, took
about 9.6 us per miss. That alone exceeds the target of 8. A submission has only about five reads, and the largest symbols are spin locks and the notification of the device.
Pinning pages and looking up the file, which registration would save, take 0.4 us. The index's searches for admission and eviction take 0.6.

## The hit ratio

The ideal cache knows each key's popularity. A real one has to learn it, and the least popular cached key of 8 M is read once in about 25 M lookups.
These are the calculated hit ratios of a cache that counts every lookup of every key for free, and holds the keys with the highest counts. The counts are Poisson, and row sizes are ignored.

| Cached rows | After 20 M lookups | 40 M | 100 M | Known popularity |
|---|---|---|---|---|
| 1.52 M, as in `ranking_tiered` | 0.846 | 0.858 | 0.869 | 0.878 |
| 1.7 M | 0.852 | 0.865 | 0.877 | 0.886 |
| 1.9 M | 0.859 | 0.873 | 0.884 | 0.894 |

That case warms up for about 40 M lookups and measured 0.857 in release 0.3.0. So a better policy cannot reach 0.875 there. That takes over 68 MiB more cache per node, of the roughly 100 that buffers and the program use.

## Scans from flash

A scan of uncached 16-byte keys takes one random read per key, so the device bounds it, and the rate of a cached export is out of reach. A `SCAN` has one step
in flight. On the second idle VM, with 4 times more data than memory, steps of 16 KiB of records listed 108, 146 and 144 k keys/s. Alternating runs with 56 KiB listed 189, 183 and 176 k.
