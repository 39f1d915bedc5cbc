# The main job on 24 and 200 nodes, with hedging

`fanout_24` and `fanout_200` with 500,000 keys, on an idle 32-vCPU AMD EPYC VM. Updates have the lookups' skew. Followers already refused invalidated keys,
but the ranking still [scored slightly late replies](../../decisions/replication/leases-under-load.md#a-third-cause-healthy-nodes-ranked-as-slow).
No answer was wrong and no request failed. No trial held more than three reads, where [earlier runs](../../decisions/replication/standing-read-leases.md#results) held 0.04 to 0.26 per batch.

| `fanout_24`: three runs of 1 s | p50, us | p99, us | Target | Update p99, ms |
|---|---|---|---|---|
| Without updates, 150 k/s | 188, 198, 182 | 461, 446, 414 | | |
| 150 k/s | 184, 209, 197 | 514, 582, 449 | 400 | 15.0, 15.3, 14.1 |
| 600 k/s | 205, 212, 228 | 987, 770, 1,212 | 600 | 22.9, 16.7, 15.3 |
| A node stalls for 20 ms in every 200 | 196, 199, 197 | 496, 5,407, 500 | | 25.7, 28.7, 35.9 |
| From leaders, 150 k/s | 313, 313, 342 | 745, 705, 946 | | 18.3, 14.7, 16.4 |
| From leaders, 600 k/s | 334, 365, 381 | 1,106, 1,229, 1,352 | | 16.4, 15.5, 18.0 |

**Both targets are missed, the first even without updates.** The nodes are 7 and 19% busy, so the tail is mostly the generator's queue. A batch occupies one of its seven
threads for about 170 us, and a batch of updates, which goes to all 24 leaders, for longer. By calculation, a thread is then 4% busy at 150 k/s and 17% at 600 k/s. Over 1% of the batches
therefore wait for one other batch at the lower rate, which gives 360 us, and for two at the higher. The rest at 600 k/s was not profiled.
The run with 5.4 ms fits a stall that began within a round of invalidation.

| `fanout_200`: one run of 2 s | p50, ms | p99, ms | 0.3.0's p99, on another VM | Update p99, ms |
|---|---|---|---|---|
| One caller, with send threads | 0.57 | 2.5 | 3.2 | |
| Without updates, 15 k/s | 1.19 | 8.7 | | |
| 15 k/s | 1.14 | 9.7 | 16 | 37 |
| 60 k/s | 1.42 | 10.0 | | 42 |
| From leaders, 15 k/s | 1.85 | 13.5 | | 45 |

The target, half of 0.3.0's p99, is missed. Updates add only 1 ms to it. The 200 processes share 24 CPUs and sleep between messages, so this case measures mostly the kernel's wake-ups.
