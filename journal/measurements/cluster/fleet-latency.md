# The latency of a batch on 24 and 200 nodes

## Problem

The targets are a p99 of 0.5 and 1 ms on 24 nodes, and on 200 nodes at most 40 messages with half of the latency and CPU time of
0.2.0's caller. Neither had been measured with the default settings, and nothing derived the fleet's p99. All runs are on an idle 32-vCPU
VM and last 2 s. No answer was wrong. [docs/performance.md](../../../docs/performance.md) has the final tables.

## The tail on 24 nodes

Single messages beside the main job had a p50 of 26 us, but a p99.9 of 1.4 to 2.6 ms, even without steal time. The sender's own
lag had a p99.9 of 0.06 to 0.5 ms, so the nodes stalled. A trace of context switches on five nodes showed control threads on the polling CPUs.
With 24 nodes only one CPU is spare. The control and memory threads were confined to it on running clusters:

| | Anywhere | On the spare CPU |
|---|---|---|
| Serving threads' wait for a CPU in 5 s, ms | 881, 718, 689 | 122, 115, 123 |
| p99 at 150 k/s, us | 1294, 672, 733 | 627, 545, 647; later clusters 532, 524, 522 |
| p99 at 600 k/s, us | 1020, 893, 856 | 823, 692, 729; later clusters 709, 762, 721 |
| 0.2.0 at 150 k/s, on separate clusters | 3424, 3604, 3867 | 889, 807, 807 |
| 0.2.0 at 600 k/s | 4293, 4817, 3211 | 1237, 1311, 1188 |

This changes the benchmark, not the product. A node cannot know its neighbours' CPUs, and the target machine polls on 16 of 64.
Hedging had hidden most of these stalls, so the left column overstates the gain over 0.2.0.

The 0.5 ms are missed by 5 to 30%. A message's p99.9 is now 118 to 135 us. But the p50 of a batch is 205 us, nearly all of it the
caller's CPU time, and the wait for the generator's thread has a p99 of 170 us. Without updates the p99 is 520, 424, 408 us.
A synchronous caller without updates, which never waits for its thread, has 321, 273, 310 us.

## 200 nodes

| Alternating runs | 0.2.0 | Now |
|---|---|---|
| Main job, p50 in us | 1843, 1630, 1597 | 1401, 1245, 1044 |
| Its p99, which measures the scheduler | 7766, 5800, 11010 | 8389, 7406, 5636 |
| The generator's CPU time per batch | 1760, 1319, 1354 | 960, 912, 1036 |
| A synchronous caller with send threads, p50 | 702, 591, 621 | 632, 570, 540 |
| Its CPU time | 1902, 1625, 1702 | 1221, 1093, 1000 |

The nodes must sleep in this case. With the default `spin_interval` all 200 poll on 25 CPUs, and in one run, on a busy host, the p50 doubled.

**Counting the messages failed twice.** The report's counters gave 32.6, because probing 200 nodes shortens their interval. Counting around a
whole run gave 43, because a new client starts with leaders. The difference of a long and a short run gives 39.5, 40.5, 39.0.
The ratio of messages to keys read, which leaves out most hedges, gives 38.0, 38.1, 38.0.

Half is missed. `perf` on the synchronous caller, three runs:

| Part | Share of CPU time |
|---|---|
| `send()` | 71, 71, 73% |
| Within it: the node's TCP input, including its wake-up | 55, 56, 56% |
| Within that: the wake-up | 39, 40, 40% |
| `epoll_wait()` | 7, 8, 8% |
| `recv()` | 5% |
| Futexes | 4% |
| Hashing, covering and encoding | 4, 4, 3% |
| Parsing the replies, and timers | 1% |

The client's own code is 5%, so no change to it cuts the cost of a message, and 39.5 of 69.8 messages bounds the ratio at 0.57.
**A wrong guess:** that the timers' walk over 200 links mattered; it is 0.4%. The send threads already hid most of 0.2.0's sends, so its
latency falls least. Other settings gain nothing overall:

| Setting | p50, us | CPU time, us |
|---|---|---|
| Default: 3 send threads | 536, 534, 589 | 1017, 995, 1082 |
| 1 send thread | 514, 597, 614 | 925, 1050, 1099 |
| None | 855, 830, 888 | 920, 907, 969 |
| `spin_duration` 0 | 557, 585, 645 | 977, 1012, 1079 |

[Forwarding](../../decisions/frontend/forwarding.md) does cut the caller's time, but only by moving it to the nodes.

## The model

| Choice | Why |
|---|---|
| Open-loop probes from a separate thread give the distribution | A closed loop samples each stall once. The batches' own messages would include the caller's queue twice. |
| The caller's cost is its CPU time divided by its messages | A line through the two routings gave slopes of 12.6, 5.3 and 13.7 us, and negative intercepts. |
| Only redundant hedges raise the delay, as in the client | The 97th percentile gives the same on 24 nodes. With `fleet_machine`'s stalls it gives 11.5, 5.1, 4.8 ms against 4.3, 1.2, 1.4. The check cannot tell the rules apart. |
| No constant is fitted to a batch's latency | The check would prove nothing. |

While the nodes stalled, the messages decided the tail, and the model was close: for leaders at 150 k/s it predicted 2106, 3448, 2637 us
against a measured 2343, 4260, 2294. Without those stalls the caller decides, and the measurement is 1.2 to 2.2 times the prediction.
