# Where does the main job's time go on 200 machines?

## Question

With one node on each of 200 machines, and more rows than memory, which phase and which resource keep the main job from the hardware's limit?

One machine cannot tell: its nodes share the processors and the disk, and a batch that waits for the slowest of about 79 machines has no slow machine to wait for. The same run records a history under faults, which has not been checked above 24 nodes since 0.3.0.

## Method

**This is not the full size.** The full job has 200 machines of 64 cores, 3,000 ranking servers and 20 billion rows. The largest cluster available had 2,048 vCPUs, so this one has all 200 machines, an eighth of their cores and 1% of the rows.

- 3fff686c, one run of each phase. 200 virtual machines of 8 vCPUs in 10 racks, each with `cpus = "0-5"`, `memory = "1GiB"` and otherwise the defaults. Three more ran etcd.
- 53 clients of 8 vCPUs ran `slotkv-bench` with 4 threads and 4 million keys each: 212 million rows of 256 to 768 bytes, or 1.85 GB per node. Batches have 100 keys, Zipf 0.99 within a client's keys, and 15 lookups per update. A thread has at most 16 batches of each kind in flight.
- Every machine sampled `/proc` and `/metrics` each second. Shares are over the time until 90% of the machines had finished.
- The limit for requests is bare TCP on the same machines: an epoll server that answers 16 bytes per key with 512, to callers with the same fan-out, about 79 machines per batch. It does no updates and reads no disk.
- **The hosts were shared, and traffic ran through tunnels on the machines' own processors.** The hosts took 7 to 13% of the median server's time in most phases, and 53 to 70% of the worst one's. The least round trip was 3 ms. These figures say nothing about 1 ms on real hardware.

## The table

Server shares are of all 8 vCPUs, and overlap slightly: the process, the network (soft interrupts and the tunnel), time taken by the host, and idle. "In tasks" is the share of the six serving threads' time that is not idle polling or sleep.

| Phase | Took | Limit, and how it was counted | Half; 90%; last | Process (in tasks) | Network | Host | Idle | Disk busy | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Start, until `/ready` | 3.5 s | 0.6 s: first touches of 1 GiB, at 7.5 ms per huge page on six cores (an earlier figure) | 3.1; 3.3; 3.5 s | 11% (1%) | 2% | 9% | 77% | 6% | All wait for the last registration; the last node listened at 2.8 s. |
| Load, 2.35 M rows/s | 98 s | 12 s: 2.1 GB per client at 175 MB/s, one client's bare TCP rate against four servers. The slowest disk needs 4.2 s. | 90; 93; 98 s | 37% (14%) | 8% | 15% | 35% | 36% | Slower clients: the last five lost 23 to 47% to their hosts, the median one 10%. |
| Main job, 0.27 M lookups/s | p50 70 ms, p99 398 | Bare TCP: p50 39 ms, p99 521 | Replies of one bare batch: 8; 14; 39 ms | 53% (7%) | 7% | 15% | 22% | 17% | Slower servers: 20 of them ended 74% of the bare batches, and lost 51% to their hosts, against a mean of 16%. |
| Main job, closed loop | 1.00 M lookups/s and 66 k updates/s; p50 107 ms, p99 440 | Bare TCP at the same 32 batches per client: 1.30 M/s; p50 108 ms, p99 338 | Replies of one bare batch: 35; 49; 108 ms | 47% (10%) | 9% | 16% | 23% | 28% | The same: 20 servers ended 81% of the bare batches. |
| Main job, 1.2 M/s offered | p50 1.2 s, p99 2.7; 19 clients dropped batches | Not measured | Clients' p50: 1.2; 5.4; 8.0 s | 47% (12%) | 10% | 15% | 22% | 29% | Slower clients, with a rank correlation of 0.82 to their hosts' share. |
| Main job, 3.7 M/s offered, the full job's rate per core | 0.81 M lookups/s and 249 k updates/s; all clients dropped batches | Bare TCP: 3.4 M/s at a p50 of 1.2 s, with 1,024 batches in flight per client instead of 64 | Clients' p50: 4.6; 7.3; 10 s | 44% (17%) | 11% | 19% | 21% | 45% | All were late. Clients were 23% idle, and sent 79,000 segments/s each, as many as bare TCP could. |
| All clients read the same keys, 1.2 M/s offered, and one updates them | p50 162 ms, p99 812; 11 clients dropped batches | Not measured | Clients' p50: 0.16; 3.9; 8.5 s | 50% (7%) | 8% | 14% | 25% | 8% | Slower clients (0.91). The busiest server had 3.9 times the median's lookups, and was not saturated. |
| Read every row, 5.8 M/s | Over 56 s | 12 s, as for the load | 35; 44; over 56 s | 58% (8%) | 7% | 12% | 22% | 12% | Slower clients (0.95): the last five lost 44 to 55%. |

Latencies are those of the median client, from the intended send time. The generator does not time the replies within a batch, so those cells are bare TCP's.

## What it shows

- **The machines mostly wait, for the slowest machine of each batch.** In the closed loop a server answers from memory in a mean of 1.7 ms and from flash in 3.0, of a batch's 107 ms. Bare TCP spends 55 to 65% of a batch's time between 90% of the replies and the last one.
- At equal depth, lookups are within 1.3 times the limit in rate, and 1.8 times in the p50 at low load. The load is 8 times from its limit, and the full read over 4 times. A batch of 4,000 puts took 1.3 s, of which the mean write spent 54 ms in its server; it too waits for the slowest of 200 machines. I did not separate that wait from the time in the sockets.
- **Idle polling takes most of the servers' processor time:** over four vCPUs each at 0.27 M lookups/s, for 0.4 in tasks. On shared hosts that may slow the neighbours. No run without polling tested it, and the bare runs had idle nodes beside them.
- **The controller never came to rest.** Before any injected fault, it suspended 57 different nodes 288 times in five minutes, and marked nodes down 81 times; up to 37 were out at once. The suspended nodes lost 21% to their hosts, and the others 9%, so it mostly chose slow machines. At the end, 12 to 16 were suspended and `wait-healthy` did not pass.

What stands in the way of the limit is the wait for the slowest replica, and the cost per packet at the clients. No speed work followed from this run. The next one should count the hedged reads, and compare `spin_interval = 0`.

## Faults and answers

For 42 s at 0.27 M lookups/s, one machine lost its power and restarted, another paused for 4 s, and a rack of 20 was cut off for 6 to 11 s.

- `slotkv-check` accepted the recorder's 54,252 operations on 2,112 keys, with none undecided. No native call failed, and the longest took 3.0 s. 62 other requests had an unknown outcome.
- No generator saw a wrong answer or a failed request in any phase, in 47 million lookups of the main job and 216 million writes. The clients that shared keys could check only checksums, not staleness.
- The full read covered 205.6 of the 212 million rows. One client reached my limit of 60 s. Another's generator exited without a report, and my script lost its message; run again, it read 1.1 million rows correctly before I stopped it.

The run took about 390 core-hours, a quarter of them for starting the machines. A rehearsal on eight machines took 3.
