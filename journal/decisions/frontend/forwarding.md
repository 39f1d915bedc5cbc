# Nodes that forward the keys of a get

## Problem

On 200 nodes the caller sends about 39 messages in turn, for 1 ms of CPU time, while the servers are mostly idle. It could send a few
instead, to *relays* that forward the keys and gather the replies. That is worth keeping only if it lowers both the latency and the total CPU time.

## The prototype

The commit "Prototype nodes that forward the keys of a get" has it, and "Remove the forwarding prototype" reverts it.

It is the cheapest form. The client covers the batch as usual, divides the chosen nodes into groups, and sends each group's keys to one
random member. So the total number of messages is unchanged, and a relay neither hashes nor routes. It sends ordinary gets from its serving loop,
and returns their results with its own in one frame. It has no password, TLS or memory accounting, which would only add to its cost.

## Results

An idle 32-vCPU VM with loopback; the variants took turns on each cluster. All times are in us, per batch of 100 keys. No answer was wrong.
The generator sends from one thread. The synchronous caller has the default send threads, and no updates beside it.

| 24 polling nodes | Direct | 4 relays |
|---|---|---|
| Generator without updates, p50 | 195, 182, 187 | 136, 123, 156 |
| Its p99 | 741, 573, 659 | 401, 365, 4227 |
| Its CPU time | 171, 159, 167 | 75, 73, 101 |
| The servers' busy time | 304, 268, 311 | 461, 406, 465 |
| **Total** | **475, 427, 478** | **536, 479, 566** |
| Main job, p50, on two other clusters | 201, 233 | 155, 203 |
| Its p99 | 618, 938 | 803, 1004 |
| Synchronous caller, p50 | 146, 124 | 98, 129 |

Two relays were slower than four (main job: 172, 226). On a third cluster, whose host was overloaded, the main job's p50 was 215 direct and 594 with relays.

| 200 sleeping nodes on 25 CPUs | Direct | 3 relays | 6 relays | 12 relays |
|---|---|---|---|---|
| Main job, p50 | 1155, 1073, 1286 | 1245, 1188, 1393 | 922, 979, 1044 | 950, 1004, 1028 |
| Its p99 | 8126, 5833, 6128 | 21103, 6423, 12583 | 5833, 6455, 7766 | 6095, 6128, 6324 |
| Synchronous caller, p50 | 536, 534, 589 | 819, 843, 967 | 581, 742, 729 | 581, 727, 733 |
| Its p99 | 2206, 1585, 1769 | 4093, 2755, 5079 | 2699, 3422, 2871 | 2535, 3311, 2602 |
| Generator's CPU time, by its busiest thread | 1089, 985, 1194 | 213, 213, 286 | 269, 302, 335 | 407, 467, 529 |
| Servers' CPU time | 10415, 9148, 10603 | 11497, 10961, 12463 | 11352, 11140, 11547 | 12173, 12180, 11750 |
| **Total, minus that of direct** | | **206, 1041, 952** | **117, 1309, 85** | **1076, 2514, 482** |

The servers' time is that of whole processes at 600 batches/s, including all background work, so only its differences count, and they are noisy.

## Decision

Reverted. The total CPU time rose by 12 to 18% on 24 nodes, and in all nine comparisons on 200. Most values cross the network twice.
The median of a single sending thread improves by up to a third, but send threads parallelize the same work without a second hop, and
beat relays on 200 nodes. A relay also holds its whole group for one late member, and hides from the client which node to avoid.

**A wrong reading:** the first runs on 24 nodes showed equal totals (400 against 388, and 500 against 494). They scaled the busiest of seven
generator threads to all of them, which overstates the caller's share. The table has the repetition with one thread.

Relays could merge the messages of different clients. At the target load a pair of nodes would exchange about 300 per second, so almost none would merge.
