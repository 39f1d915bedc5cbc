# When a loop polls, and how loops exchange tasks

Measured on a shared 32-vCPU AMD EPYC VM at load averages of 10 to 21, in three alternating runs of
under a second each. Tail figures are noisy.

## Polling

Sleeping is expensive here, but 200 idle nodes must fit on one machine, and three nodes on two cores.

| Case | Always sleeping | With the policy below |
|---|---|---|
| TCP round trip, back to back, p50 us | 40.7, 40.4, 40.1 | 18.4, 17.8, 18.5 |
| The same, one request per 500 us | 91.5, 80.5, 83.9 | 36.0, 31.6, 20.0 |
| Task round trip between two loops, us | 82.8, 73.7, 100.1 | 1.18, 1.18, 0.44 |
| 4 KiB direct read at depth 1, p50 us | 83.9, 83.7, 80.8 | 72.4, 80.6, 75.0 |

A fixed idle interval was the plan, and was dropped by arithmetic. A core of the target fleet gets a
message every 430 us on average, so one gap in ten exceeds 1 ms, and covering them takes about 10 ms.
But 10 ms after each 100 ms heartbeat is a tenth of a core per idle loop. So `SpinPolicy` measures the
rate with a leaky bucket: a loop polls while events are on average less than 1 ms apart, through gaps
of up to 16 ms, and for 1 ms after an event while disk I/O is in flight. Timers do not count. At one
request per 5 ms the loop used 2.5 to 3.0% of a core, and answered in about 330 us: that is the price
of sleeping on this VM.

## Sharing a CPU

A busy thread is pinned to the loop's CPU, and a request arrives every 300 us.

| Idle behaviour | p50 us | p99 us | CPU left to the other thread |
|---|---|---|---|
| Poll, never yield | 18, 27, 25 | 4,044, 4,161, 4,083 | 48, 50, 58% |
| `sched_yield()` every 20 us | 52, 81, 85 | 9,250, 4,687, 8,952 | 86, 90, 91% |
| **Yield, and sleep for a while after a slow yield** | 51, 55, 58 | 8,011, 184, 328 | 70, 84, 86% |
| Always sleep | 44, 48, 29 | 105, 4,177, 3,864 | 86, 77, 83% |

Yielding alone frees the CPU but loses a whole time slice each time. Treating a yield of over 500 us
as evidence of contention makes the loop behave like a sleeping one there. Only the last two rows ever
had a p99 below a time slice; each also had bad runs, which this machine's other load may explain.

## Task queues

A bounded ring needs an overflow path, and a way to wake the sender when there is room. The SPSC
queue instead links the tasks themselves: the sender publishes a batch with one compare-and-swap, and
the receiver takes all of it with one exchange. It cannot fill and costs 128 bytes per pair of loops.
Senders bound their tasks in transit. Only a sleeping target gets an eventfd write.

## A killed process's ring outlives it

After `SIGKILL` and `waitpid()`, binding the dead process's port failed in 10 of 10 trials, for 4 to
11 ms: the kernel tears a ring down asynchronously, and its operations keep their files open. So
`Listen()` retries for a second. By the same mechanism a disk write could land after the next process
has locked the directory and begun recovery. That was not observed, but it would corrupt data, so each
data file carries a shared `flock`, which lasts as long as any write in flight, and opening the
directory waits for those locks.
