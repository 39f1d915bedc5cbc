# The load of one machine of the fleet

## Problem

docs/performance.md priced a lookup message at 10 us and a single update at 62 us, from benchmarks of their parts.
The case `fleet_machine` runs them together: one key per message, 750 connections per core, replication and cleaning.

## Where the time goes

Three 1-core nodes and four generator threads on an 8-vCPU VM, at 37,500 lookups and 2,500 updates per second and core.
One run gave 14.7 us of busy time per lookup, 81 us per update on its three replicas, and a peak of 49,000 lookups per
second and core. Shares of one CPU at the peak, from `perf`:

| Part | Server | Generator |
|---|---|---|
| `send()`, more than half of it the receiver's TCP input, which loopback runs on the sender | 45% | 48% |
| `recv()` | 9% | 8% |
| `io_uring_enter()`, two thirds of it disk writes; `epoll_wait()` | 9% | 15% |
| Reading the clock | 9% | 6% |
| Parsing, lookup and reply; the client's routing and encoding | 11% | 9% |

The two socket calls alone are 11 of the 20 us per lookup with its share of updates. The target of 90,000 per core allows
11 us in all, so no change to the frontend reaches it on this kernel's loopback. The frontend and the client library
were left unchanged. Fewer messages are what remains ([replica-choice.md](../../decisions/client/replica-choice.md)).

## The generator

Each connection was a `Client` with its own epoll instance, so one poll was a system call per request in flight. A slow
server thus made the generator look saturated, which had suggested that it was the limit. It was not. A thread's
clients now share one instance. Three alternating runs:

| | An instance per client | One per thread |
|---|---|---|
| Busy share at the read-only peak | 0.99, 0.98, 1.00 | 0.79, 0.84, 0.80 |
| That peak, k lookups/s; the servers are 82 to 93% busy | 182, 166, 192 | 176, 190, 171 |
| Busy share at the fixed rate | 0.70, 0.70, 0.63 | 0.60, 0.59, 0.61 |
| Median lag at that rate, us | 3, 6, 3 | 1, 2, 3 |
| One thread alone, k lookups/s | 62, 77, 68 | 73, 60, 88 |

## The tail

The p50 was 64 to 94 us and the p99.9 was 3 to 41 ms, which misses 400 us. These runs do not show the server's share
of that. The vCPUs waited for the host for about 1% of the time, and the generator's own lag had a p99.9 of up to 3.4 ms.
A core is also two thirds busy at this rate, so a stall's backlog lasts twice as long as the stall.

A trace of context switches found one cause in the setup: in 2 s, etcd preempted a serving thread 15 times for more than
0.4 ms, and once for 2 ms. The runner now keeps etcd on the spare CPUs. That change was not measured by itself.

One later run had both changes, and a newer scheduler and write path: 12.4 us per lookup, 53 us per update, a peak of
58,000 per core with the generator 73% busy, and a p50 of 46 us. Its p99.9 was still 34 ms. Stalls of 35 to 50 ms occurred
in five of ten runs, and their cause was not found then. An attempt to match them with steal time failed, because the host then
took a quarter of the CPU time.

## What the stalls are

A temporary build logged every long task, poll and iteration of the generator. `perf` recorded timer samples, page faults and context
switches on the same clock. All runs below are on three 1-core nodes of the 8-vCPU VM, and alternate. Steal time varied from 0 to 6% of all
CPUs, and with it the busy time per lookup from 13 to 28 us, so compare only within a table. No answer was wrong.

**The wrong guess was that a latency of 50 ms needs a long task.** A core is 50 to 85% busy at this load, and the node with the hottest
keys is the busiest. When the host slows it by a third, it saturates and a queue builds. One run had a p99 of 5.7 ms without a task above 2.1 ms.

| Cause | Evidence | Outcome |
|---|---|---|
| The clients' probes of a slow leader | See below | Limited |
| The progress monitor | It checked every connection with a request in the last 50 ms in one task: 35% of the samples in timer tasks above 100 us | Only connections that wait for their client are monitored. The gain in latency is below the noise. |
| Control threads on the polling CPUs | 1,186 preemptions in 5 s, of up to 1.2 ms. p99 12, 67 and 6.9 ms, against 0.5, 5.7 and 21 ms once moved | The case moves them. With two idle CPUs it made no difference, so the server does not. |
| The guest kernel's `kdamond` | It takes a CPU for 3 to 9 ms twice per second, and counts as no steal time | Not slotkv's |
| Gaps without any timer sample | 4 to 22 ms, at arbitrary instructions, in servers and generator alike | Not slotkv's. A thread that only spins lost 0.02 to 0.03% of its time in gaps beyond 400 us. |
| Notifying the virtio disk | A quarter of the gaps above 400 us end there; the longest was 3.2 ms | Remains |
| A sync on the serving thread | If a durable write's data completes during its submission, the kernel flushes on the submitting thread. On a contended host, that thread slept inside polls for 1% of the time. | Remains; see the kernel workers below |
| First touches of pages; segment preparation | About 20 faults in 8 s on all serving threads; no preparation among the frequent stacks of long tasks | No cause |

A bare echo server with one core's lookups had a p99.9 of 356, 189 and 2,056 us. It is now a column of the case. So is the load that a core
has with the default 16 cores, at which the p99.9 was 680, 2,089, 188, 187 and 142 us, with 0.27, 0.31, 0.03, 0.04 and 0.01 s of steal time.
The full load had 324, 338, 438 and 700 us in the host's quietest minute, and 1 to 16 ms in the last runs.

## Probes that sustain a backlog

Overloaded runs had more messages than requests. A client probes a leader that is silent for 5 ms, and 5 ms later sends its gets to a follower too.
With 750 clients per core, a queue of that length makes the node silent for each of them. A client now probes a node at most once in
64 calls or one second, and only while a get is late. The price is a later bypass if a leader stops just after it has answered a probe.

| 50,000 lookups/s per core | Before | Limited | Follower reads off |
|---|---|---|---|
| TCP segments per request | 2.72, 3.17, 2.29, 2.67 | 2.18, 2.17, 2.18, 2.17 | 2.19, 2.15, 2.17, 2.17 |
| p50, ms | 158, 235, 0.18, 61 | 0.08, 0.34, 0.10, 2.0 | 3.8, 0.21, 0.08, 0.12 |
| p99, ms | 283, 363, 17, 201 | 4.8, 27, 8.0, 88 | 26, 27, 3.5, 11 |
| Closed loop instead, k lookups/s per core | 43, 61, 54, 59 | 52, 61, 61, 59 | 65, 60, 57, 60 |

## Cost per message

The bare server takes 10.7 us per message (93,000 to 95,000 per second). A lookup took 9.7 to 16.3 us at the read-only peak. An update's own
message and reply alone lower the bare limit to 89,000 lookups/s, so 90,000 is out of reach on this VM. The busiest node was 92 to 100% busy at the
peaks, so the generator is not the limit, although it is then 65 to 97% busy.

| Change | Figure | Without | With | Commits |
|---|---|---|---|---|
| Multishot receives into 2 MiB of provided buffers | Peak, k lookups/s per core | 53, 48, 59, 51 | 44, 50, 46, 43 | e0690cb, reverted by fe2701e |
| CUBIC instead of the VM's BBR, on the server | The same | The same | 53, 62, 46, 51 | One socket option; not committed |
| `MSG_PEEK`, and discarding after the reply | The same | 75, 63, 53, 56 | 78, 57, 58, 61 | d0fefa4, reverted by 77f5ae7 |
| | Busy us per lookup at the fixed rate | 13.5, 16.5, 16.2, 17.3 | 15.6, 19.4, 17.5, 18.1 | |
| Kernel workers submit durable writes | The same | 21.6, 17.6, 21.4, 21.1, 18.9 | 32.4, 22.6, 21.6, 22.3, 22.9 | e8868c7, reverted by b427452 |
| | p99.9 at the load of 16 cores, ms | 1.5, 1.0, 2.6, 3.7, 1.0 | 0.3, 0.6, 2.6, 4.3, 1.3 | |
| The workers submit all writes, on a spare CPU | The same | The same | 0.4, 0.5, 0.8, 2.9, 0.7 | Not committed |

Peeking was meant to save an ACK: `recv()` sends one when it takes two small segments, which was 26% of a saturated node's time.
Workers on a spare CPU are the one lead left. They had fewer long polls at the light load on a contended host, but gained nothing on a
quiet host, at the full load or in the main job.

## Commits and peer connections

Single puts alone; busy us per update on all three replicas. One partition in place of several is the best case of a shared commit.

| Layout of a node | 1,875 appends/s per core | 7,500 per core |
|---|---|---|
| 1 core, 4 partitions with a commit each | 190, 209, 226 | 131, 130, 126 |
| 1 core, one commit | 146, 212, 186 | 117, 122, 122 |
| 2 cores with a commit and a connection each | 190, 156, 146 | 90, 80, 85 |
| The same, relayed over one connection (59f1dd2, reverted by 88c7fa4) | 172, 144, 145 | 101, 89, 96 |
| 2 cores, one commit and one connection | 118, 121, 114 | 79, 79, 77 |

At the fleet's rate, appends are too far apart to share anything: an update takes 8 TCP segments and 2.5 commits, with 2.7 KB of padding per
append. Its seven pairs of a send and a receive cost 75 us at the bare server's price, and the polls that submit its writes 55 to 77 us.
fio took 65 to 92 us of CPU time per durable write, while the host was contended. The default already has one commit per core, so nothing changed.

## The whole case on 32 vCPUs

Three 4-core nodes, 1 M keys, alternating runs of 3 s. These runs were not traced.

| | Final code | With kernel workers (e8868c7) |
|---|---|---|
| p99.9 at the full load, ms | 9.0, 1.3, 30.8 | 10.0, 1.2, 4.0 |
| Steal time of those runs, s | 0.19, 0.04, 0.22 | 0.01, 0.07, 0.18 |
| p99.9 at the load of 16 cores, us | 655, 171, 387 | 172, 299, 178 |
| Steal time of those runs, s | 0.87, 0.02, 0.45 | 0.02, 0.31, 0.12 |
| Busy us per lookup | 16.0, 15.0, 17.5 | 14.5, 15.7, 15.7 |
| Busy us per update: full load; load of 16 cores | 59, 66, 54; 232, 211, 205 | 69, 60, 70; 242, 255, 237 |
| Peak, k lookups/s per core | 55, 57, 48 | 54, 51, 55 |

The busiest core was at least 98% busy at each peak. One core of the bare server, alone on the machine, reached 102,000 to 128,000 messages/s.
So bare TCP alone does not exclude 90,000 here, but its 8 us and a fifteenth of an update's 59 us together exceed the 11 us that this target allows.
