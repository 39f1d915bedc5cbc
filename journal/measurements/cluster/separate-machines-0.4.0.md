# Does the rate per node hold on 48 machines?

## Question

Release 0.3.0 kept [52% of its rate per node](separate-machines-0.3.0.md) from 3 to 48 machines. Does it stay at 85% with the
[ring](../../decisions/control/replica-ring.md), and how much of any loss does bare TCP have too?

One machine cannot tell. Its 48 nodes share the processors, and its network has no cost per packet outside them. It did show the messages:
3 s of 48,000 lookups/s and 16,000 updates/s took 330,000 TCP segments before the ring and 227,000 with it, against 39,000 on three nodes (one run each, on a
busy machine, including heartbeats, and with 56,000, 38,000 and 49,000 updates). The smallest cluster that answers the question is that of the earlier run: 48 servers and 16 clients.

## Method

48 servers of 2 vCPUs and 16 clients of 4, with the earlier run's settings and commands. Every deployment ran at once on its own ports, so that sizes and versions
alternated, in four rounds of 3 s runs. The idle ones still sent heartbeats. Two clients also ran an etcd member. Bare TCP is an epoll server that answers 700 B with 17,500 B, to
callers with the same fan-out and depth. The hosts took about 12% of the median server's processor time, and 36 to 68% of the worst one's in every run.

## Results

Thousands of lookups per second and node. No generator reported a wrong answer or a failed request.

| | 3 nodes | 48 nodes | Ratio of medians | Server segments per lookup, 3; 48 nodes |
|---|---|---|---|---|
| Bare TCP | 201, 199, 210, 209 | 110, 153, 136, 122 | 63% | 0.45; 0.47 |
| The same at four times the depth | 220, 223, 214, 182 | 214, 204, 199, 198 | 93% | 0.45; 0.45 |
| 0.3.0, with updates | 120, 138, 136, 136 | 43, 38, 47, 50 | 33% | 0.58; 0.98 |
| 0deca60c, before the ring | | 30, 29, 31, 26 | | 1.54 on 48 |
| eb1947dd, with the ring | 113, 115, 127, 125 | 28, 36, 53, 52 | 36% | 0.60; 1.07 |
| The same at four times the depth | 130, 144, 126, 121 | 51, 63, 35, 56 | 42% | 0.62; 0.98 |
| The same with follower reads off | 117, 125, 117, 128 | 51, 40, 54, 45 | 40% | 0.59; 0.89 |
| The same without updates | 166, 204, 174, 180 | 58, 108, 74, 72 | 41% | 0.47; 0.58 |

**The answer is no: 36%, against a target of 85%.** On 48 nodes the rate equals that of 0.3.0, and on 3 it is 12% lower. It is 1.5 times that of 0deca60c, but
changes to hedging lie between those two commits too, so that is not the ring's gain alone.

- The shape of the test costs a factor of 0.63. Every batch waits for the slowest of 48 machines, with only three batches in flight per thread.
- The servers send 1.8 times the segments per lookup, and the tunnels' cost is per packet. The product of both factors is 0.35. That fits the result, but no profile confirms it.
- I expected more depth to remove the first factor, as it does for bare TCP. It gave only 42%. Lookups alone also fall further than both factors predict, to 41% instead of 51%. A likely reason is that a
  closed loop runs at the slowest machine's capacity, whereas 16 small clusters add up to the mean.
- The 48 nodes suspended 11 different nodes as slow during the six minutes, up to four at once, and briefly marked some down. Five of the 11 were among the 12 with the most steal time. Each suspension moves leaderships,
  and its cost in these runs is unknown.

A repetition should first drop the machines with the most steal time, count segments by kind of connection, and include a run without suspensions. This one took 56 core-hours, a fifth of them
lost to a script that started one etcd member, which `cluster init` accepts only on loopback.

## A second attempt gave no result

It was to repeat the rates without the slowest hosts, and to ask whether a batch stays within 1 ms of bare TCP while one machine is slow or dies. Its 70 machines ran only a probe with bare TCP, in which
8 of 54 servers lost 17 to 47% of their processor time to their hosts. They then stayed idle until they expired, which wasted about 90 core-hours. Both questions are open.
