# The client's cost of sending one batch to many nodes

## Problem

On 200 nodes, 100 uniform keys have about 79 leaders. The client made one `send()` and one `recv()`
for each, all under its one mutex. `slotkv-client-bench` showed about 600 batches/s whether 1 or 16
threads called, and with 16 a p99 of 90 ms, since the mutex is not fair.

## Method

An idle 32-vCPU AMD EPYC VM, loopback, real 1-core nodes on 24 CPUs and the client on the other 8.
The 200 nodes sleep between requests; the 24 nodes poll. Closed loop, 100 of 20,000 cached keys, every
value checked, `spin_duration` 0 so that waiting is not CPU time. The options alternate, on three
new clusters. Runs are short (0.6 or 0.9 s), so differences below 15% are noise.

## Roofline

A message costs one packet out and one in, whatever the system call. The old client took 1,595 us of CPU
time per batch on 200 nodes, 20 us per message, of which `perf` attributes:

| Part | Share, three runs | us per message |
|---|---|---|
| `send()`: waking the sleeping node (`sock_def_readable`, an interrupt between vCPUs) | 45, 45, 45% | 9.0 |
| `send()`: TCP output, and the node's TCP input, which loopback runs on the sender | 36, 36, 36% | 7.3 |
| `recv()` and `epoll_wait()` in the kernel | 8, 8, 8% | 1.7 |
| Entering and leaving all system calls | About 2% | 0.4 |
| The client's own code, and the benchmark's | 8, 8, 8% | 1.6 |

A separate profile on a busy machine put 80% of `send()` in the softirq, wake-up included. If that
holds here, two thirds of the figure is the receiver's work, and a client with a real network card
would pay about 7 us per message plus its driver and its own receive softirq. That is an estimate.
So fewer system calls can gain a few percent. Only fewer messages lower the CPU time, and only more
threads lower the latency: with four senders, the 1,310 us of sends take 330, and the serial rest 285.

## Options, each by itself

200 nodes; CPU time of the client process and latency, in us per batch; all three runs.

| Option | 1 caller: CPU | 1 caller: p50 | 16 callers: CPU | 16 callers: batches/s |
|---|---|---|---|---|
| One `send()` and `recv()` per node | 1843, 1496, 1656 | 1944, 1430, 1487 | 1721, 1670, 1813 | 605, 622, 570 |
| Sends in one `io_submit` | 1471, 1433, 1519 | 1457, 1418, 1491 | 1739, 1571, 1512 | 563, 638, 645 |
| Sends in one `io_uring_enter` | 1512, 1370, 1310 | 1550, 1339, 1307 | 1621, 1488, 1507 | 607, 662, 652 |
| Receives in one `io_submit` | 1630, 1558, 1610 | 1641, 1495, 1495 | Not run | Not run |
| Receives in one `io_uring_enter` | 1577, 1633, 1430 | 1519, 1538, 1354 | 1862, 1830, 1803 | 555, 565, 572 |
| UDP, `sendmmsg` and `recvmmsg` | 1321, 1145, 1223 | 1312, 1101, 1132 | 1515, 1373, 1296 | 678, 752, 795 |
| `io_thread_count` 4 | Not run | Not run | 2119, 2155, 1909 | 1608, 1530, 1685 |
| Send queue, no send thread (merging) | 1618, 1805, 1476 | 1541, 1770, 1418 | 1402, 1246, 1346 | 1798, 2240, 2017 |
| 1 send thread | 1869, 1984, 1742 | 1031, 1119, 969 | 533, 432, 457 | 3413, 4280, 4030 |
| **3 send threads** | 2018, 1936, 1837 | 729, 707, 670 | 939, 872, 795 | 4172, 4562, 5027 |
| 3; no caller sends beside them | 2231, 2204, 2128 | 863, 841, 816 | 948, 846, 880 | 4138, 4687, 4462 |
| 3; every caller sends beside them | Same as 3 | Same as 3 | 1790, 1715, 1642 | 2085, 2207, 2283 |

With 24 polling nodes and 16 callers, the CPU time was 333, 366, 336 with io_uring sends, 350, 371, 334
with io_uring receives, and 271, 291, 261 with UDP. The same run's figures for plain sends, for AIO and for
one caller were not captured; plain sends with 4 callers took 360, 333, 359.

**Batched system calls** save only the entry into the kernel. The io_uring sends look 10% cheaper at
200 nodes and no cheaper at 24; batched receives gain nothing. That does not pay for an option that
containers block, or for AIO's machine-wide `aio-max-nr`. One batched call also runs on one thread and
fixes its messages at the start, so it excludes the two things that do win.

**Datagrams.** The prototype gave each client a connected UDP socket on each real node, served by the
ordinary session code, and sent gets from one client socket. It saves a quarter of the CPU time. That is
its best case: it has no authentication, encryption, retransmission or congestion control, and
loopback's MTU is 64 KiB. At 1,500 bytes, a reply with three values already needs two packets. An
18-byte item can request 1 MiB, so a forged source address would need a cookie handshake, and TLS
users would need DTLS. Rejected. The commit "Prototype batched system calls and a datagram read path"
has all of these prototypes, and the next one reverts it.

**More I/O threads** multiply the connections, divide what can be merged, and raise the CPU time.

**Merging** needs no timer and no protocol change. Frames for a socket that is still in the queue
leave with its next `send()`, and the node answers them with one. Keys are not shared between
batches: each frame is sent after its own call began, which is all that linearizability needs.

**A wrong guess:** that every waiting caller should help to send. Sixteen senders empty the queue
before anything can merge, which doubles the CPU time and halves the throughput. So only the caller that
finds all send threads asleep sends with them. For the same reason one send thread is cheaper than
three at 16 callers, but it halves the throughput at 4 callers (1178, 1288, 1523 against 2608, 2935, 3067)
and leaves a lone batch 45% slower. Three is the default, and `send_thread_count` selects the other.

A sender repeats at most four sends for a socket that others keep filling, and then leaves it to the
poller through `EPOLLOUT`. Otherwise a flood of asynchronous calls could keep a synchronous caller
sending without limit.

## Receiving outside the mutex

With the send queue alone, 16 callers on 24 nodes reached 6723, 5175, 5455 batches/s with a p99 of 13.0,
13.8, 15.2 ms. The poller still held the mutex through each `recv()`, and a caller needs it to submit
and to return. It now reads the sockets first and takes the mutex only to parse.

Old and new client, alternately, all three runs:

| Nodes | Callers | Batches/s, old | New | p99 in us, old | New |
|---|---|---|---|---|---|
| 200 | 1 | 592, 648, 542 | 1197, 1323, 1263 | 6597, 6191, 6573 | 3617, 3157, 2025 |
| 200 | 4 | 623, 592, 489 | 3188, 3050, 1103 | 31092, 26052, 27376 | 4790, 5719, 17477 |
| 200 | 16 | 610, 564, 522 | 6402, 6616, 5413 | 79994, 98029, 90645 | 7257, 6750, 9573 |
| 24 | 1 | 2713, 3143, 3238 | 3459, 3547, 3587 | 1008, 904, 921 | 1026, 1241, 855 |
| 24 | 16 | 2886, 3079, 2951 | 7328, 6998, 6057 | 91339, 84776, 63937 | 5800, 5538, 6383 |

The third run on 200 nodes waited 10 s for the host's CPUs. Six send threads gave a lone caller
nothing over three (p50 701, 704, 668 against 741, 671, 717). With the default `spin_duration`, polling
adds CPU time: 944, 1005, 1038 us at 16 callers on 200 nodes, against 652, 639, 761, at 4549 to 5120
batches/s. There, 20 busy threads share 8 CPUs.


## Polling the mutex

On three nodes, 8 callers with batches of 100 gained nothing: 10276, 18464, 11829 batches/s against the old
13368, 17453, 12062. A caller that the poller had just signalled found the mutex held and slept on it, so
the poller paid for a wake-up per batch. A thread now polls the mutex for `spin_duration` first. Batches/s
on three 1-core nodes, in turn, beside compilers on other CPUs, with the default `spin_duration`:

| Callers | Keys | Sends under the mutex | Send queue | Also polling the mutex |
|---|---|---|---|---|
| 1 | 100 | 11104, 9804, 9916 | 13340, 10233, 9687 | 10869, 8562, 10987 |
| 2 | 100 | 8109, 8976, 9318 | 9356, 9993, 9889 | 12662, 12951, 11462 |
| 8 | 100 | 8442, 7527, 8338 | 6984, 6720, 7271 | 16233, 15751, 19909 |
| 32 | 100 | 6944, 7349, 7991 | 5789, 7031, 6920 | 17684, 16973, 11731 |
| 8 | 1 | 26791, 26591, 26907 | 68342, 63502, 71333 | 99031, 92836, 99067 |

With 8 callers of 100 keys, the p99 fell from 14-18 ms to 2.1-3.4 ms, and the p50 rose from 84-101 to 317-364 us:
before, one thread kept the mutex and the others starved. The waiting threads poll, so the CPU time rose from
151-168 to 344-395 us per batch. A lone caller is unchanged; on the idle VM its p50 was 17, 17, 15 us before and
16, 17, 16 after for one key, and 50, 48, 65 and 51, 49, 55 for 100.

## The main job on 24 nodes

`slotkv-bench` gives each thread a client without background threads, so none of this changes it: at 150 k
lookups/s, the p99 was 3.7, 2.9, 3.6 ms before and 3.2, 3.0, 4.4 ms after. The target of 1 ms is missed.

| Variant, new client | p99 in ms |
|---|---|
| No updates | 3.5, 3.6, 3.7 |
| Data in tmpfs | 4.1, 3.6, 3.6 |
| Every key read once beforehand | 4.3, 3.4, 3.4 |
| The same with `kAllSlots` | 2.5, 1.2, 0.8 |

So neither updates, the disk nor a cold cache (the first guess) is the cause. The p50 is 0.35 to 0.48 ms with
leaders only, and the generator's lag has a p99 of 0.3 to 0.4 ms, so sending is not either. The tail shrinks when
hedging avoids a late node, and is about one scheduler time slice. These runs confined etcd and the nodes' other
threads to the 24 polling CPUs, which [fleet-latency.md](../../measurements/cluster/fleet-latency.md) later showed to cause such a tail.

## Polling the mutex on 24 nodes

With the default `spin_duration`, 4 callers went from 4151, 5005, 5460 to 6061, 7248, 7032 batches/s, and 16 callers
from 5853, 6117, 5709 to 6791, 9033, 8036. It was not measured on 200 nodes.
