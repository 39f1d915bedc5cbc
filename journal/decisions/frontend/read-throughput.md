# The throughput of cached reads

## Problem

One core served 2.7 M lookups/s in uniform batches of 100, against a ceiling of 4.9 M/s. Of 377 ns per key, the
kernel took about 165, the index 138 (92 in the loop that prefetches values), the copy 24 and the slot hash 15.

All figures are from a shared 32-vCPU EPYC VM at load averages of 40 to 100. To compare variants despite that, a
scratch build read its switches from a shared file. A script changed them every 90 ms under one closed-loop run and
took the rate from `INFO`. The tables give the median and range of those intervals, in thousands of keys per second.

## Roofline

A standalone program copied 100 random values of 256 to 768 bytes from 840 MB of huge pages, without an index:

| Order | ns per value |
|---|---|
| Copy only | 141 |
| Prefetch all values, then copy | 65 |
| Prefetch 8 or 16 values ahead of the copy | 61, 62 |
| Prefetch the first line of each value, then copy | 114 |
| Prefetch one line of each value in turn | 110 |

So one core gets about 9 GB/s from memory here, and the index needs three more lines per key: about 80 ns. With the
kernel's 165 ns, which no prefetch can overlap, the limit on this machine is about 4.1 M/s if all computation is free.

## Prefetching

1 M keys, 9 intervals each.

| Variant | Rate |
|---|---|
| Lookups in chunks of 32, each prefetching whole values | 2,703 (2,517-2,771) |
| One chunk per stage | 2,754 (2,648-2,905) |
| The lookup prefetches the first line; the copy prefetches 8 values ahead | 2,866 (2,678-3,082) |
| **The lookup prefetches the first and last line; 16 values ahead** | **2,907 (2,662-3,099)** |
| The same with 8 ahead, in chunks of 32 | 2,704 (2,490-2,969) |
| No prefetch and no hit count in the lookup; 16 ahead | 2,831 (2,669-3,006) |
| One loop that copies a line and prefetches a line, 8 ahead | 2,846 (2,544-3,043) |
| Prefetches to L2, 8 ahead | 2,771 (2,610-2,922) |
| 8 ahead, and a send after each stage | 2,725 (2,602-3,041) |
| 8 ahead, and Reno instead of BBR | 2,795 (2,584-3,177) |

The gain is 7%: the copy now overlaps with the misses. The first attempt showed a loss of 13%, because GCC had deleted
the calls of a lambda that only prefetched. Interleaving the hashing of later keys with the copies could hide about
50 ns more, and was not built.

## Copying against scatter-gather sends

The alternative passes `sendmsg()` one piece per result header and one per cached value, and copies only what the
socket refuses. It is in the commit "Send cached values by scatter-gather", which the next commit reverts.

| Values | Copy | Scatter-gather |
|---|---|---|
| 100 of 512 B | 2,651 (2,494-3,056) | 2,401 (2,182-2,481); 1,896 without prefetching whole values |
| 16 of 4 KiB | 396 (380-418) | 359 (356-384) |
| One of 64 KiB | 33 (29-37) | 27 (22-31) |
| One of 1 MiB | About 1 | About 2 |

The hope that the kernel's copy would overlap the misses was wrong: it copies one piece at a time. Scatter-gather also
sends each stage by itself, whereas copies of pipelined requests share a send. It wins only where the reply no longer
fits a pooled buffer, and each copy maps, faults in and unmaps its memory. So only a value of at least 256 KiB is sent
from the cache (`Stream::WriteDirectly()`). That one `send()` can exceed 50 us, as the copy did.

## Other shapes

One run of 4 to 7 intervals each, before and after the change of prefetching. Most differences are within the noise.

| Shape | Before | After |
|---|---|---|
| Values of 24 B | 6,347 | 6,633 |
| Structured keys of 64 B | 1,603 | 1,642 |
| Batches of 1, 10, 30 and 10,000 | 180, 1,334, 2,354, 2,076 | 173, 1,375, 2,216, 2,130 |
| 90% absent keys | 5,828 | 6,023 |
| Zipf 1.3 | 2,826 | 2,956 |

Long keys spend 24% of the time in SHA-256 and 8% in the slot hash. New data directories use another digest
([key-digest.md](../storage/key-digest.md)).
With 3,400 connections and 3 keys per message, 79% of the time is in the kernel.

## Results

Three alternating runs of 0.4 to 0.7 s, one core, 1 M keys, in thousands of keys per second. "Before" is the build
that preceded all speed work.

| Case | Before | After | Reference |
|---|---|---|---|
| Batches of 100 | 2,881-3,134 | 3,006-3,196 | Valkey, pipelined `GET`: 554-613 |
| Pipelined `GET` | 2,172-2,431 | 2,236-2,456 | The same |
| Values of 1 MiB | 0.61-0.79 | 2.27-2.86 | |
| One key at a time, p50 in us | 16-21 | 16-22 | Bare TCP: 11-17 |
| 3,400 connections, 1 to 5 keys per message | 159-174 | 155-183 | Bare TCP: 62-84 k messages/s, or 186-253 k keys/s |

Between whole builds, batches gained 2 to 4%, which is less than the 7% between switches of one process.

- Ten times the keys, with values of 24 B: 7,002-7,370 at 300 k keys, and 5,097-6,441 at 3 M.
- Overload, at 6 M lookups/s offered: 2,381-2,568 were served, and 2,008 in a fourth run, against a peak of 2,889-3,190.
  The peak resident memory did not change, and the next run at 1.5 M/s had a p99 of 358 to 594 us (11.7 ms after the
  fourth run).
- Lookups of one partition of a 2-core node: 6,585-7,207 over connections on both cores, and 2,983-2,999 over one
  connection. The latter stands in for reads on the owner only, which were not built.
- The main job at 2 M lookups/s has a p99 of 676-827 us, and 844-885 us with 15% of lookups and updates on one key. No
  lookup was contended or held on the node that was inspected.

## Link-time optimization

Not adopted. Batches gave 2,754-3,198 with it and 2,889-3,190 without; the main job's mix on one core 1,280-1,513 and
1,281-1,470. It also adds a `-Wstringop-overflow` warning.

## A second pass

One core, 1 M keys, uniform batches of 100. The profile was 40% kernel (zeroing socket pages 8%, the loopback receive
path 13%, ACKs from `recv()` 5%), 28% index, 19% copying and 3% slot hash. Over half of the index's time was one
instruction, the prefetch of each value's first line: it cannot retire before its page walk ends, and under nested
paging the walks are the limit.

Switches changed in random order every 35 ms under one run. The cells are the median ratio to the unchanged code in the
same round, with its quartiles, on an idle VM and on a busy one.

| Change | Idle | Busy | Kept |
|---|---|---|---|
| **No value prefetch in the index; the first line 24 values ahead of the copy, the rest 12 ahead, and hits counted afterwards** | 1.03 (0.98-1.06) | 1.04 (0.97-1.08) | Yes |
| The same with 32 and 16 | 1.01 (0.99-1.06) | 1.04 (0.99-1.09) | |
| The same with 24 and 12, and non-temporal prefetches | 1.04 (0.99-1.08) | 1.02 (0.97-1.06) | |
| The same, but the index prefetches the first 24 values | 1.01 (0.98-1.04) | 1.01 (0.93-1.06) | |
| `MSG_PEEK`, the reply, then `MSG_TRUNC`, so that the reply carries the ACK | 1.00 (0.95-1.04) | 0.98 (0.90-1.05) | |
| `TCP_QUICKACK` off before each `recv()` | | 0.96 (0.91-1.05) | |
| Reno instead of BBR | 1.00 (0.96-1.04) | 1.00 (0.94-1.07) | |
| **Pipelined `GET`: recognize the command before the general parser** | 1.08 (1.03-1.14) | 1.09 (1.02-1.17) | Yes |

The guess that the ACKs are waste was wrong, or the second call costs as much. Zero-copy sends were not built: on
loopback the kernel copies their pages anyway, and `vmsplice()` gives no signal when the reader is done with a page.

Pipelined frames of one key spent 41% of their time in serial cache misses, and reached 0.58 times Valkey's rate, the
worst of all shapes. Now a pass over consecutive small frames prefetches for up to 32 keys. One stage across frames
would save the second hashing, but every result would need its own tag, flags and position. Whole builds, alternating,
in thousands of keys per second:

| Case | Before | After | Machine |
|---|---|---|---|
| Batches of 100 | 2,855 (2,381-2,940) | 2,976 (2,882-3,029) | Idle, 3 runs |
| Pipelined `GET` | 2,266 (2,179-2,417) | 2,600 (1,882-2,637) | Idle, 3 runs |
| Batches of 1, 4 connections with 16 in flight | 387 (364-406) | 468 (460-480) | Idle, 3 runs |
| Batches of 4, the same | 1,352 (1,076-1,589) | 1,627 (1,463-1,809) | Idle, 3 runs |
| Batches of 1, 7 connections with 32 in flight | 359 (336-411) | 633 (599-684) | Busy, 9 runs |

The native client sends each call by itself, so the server also pays for one socket buffer per key there.

What remains at 3 M keys/s is 335 ns per key. The roofline above leaves 245 ns in the kernel and in memory, or 4.1 M/s,
which is 4.3 times Valkey's 0.96 M/s. So five times is beyond this machine. The other 90 ns are parsing, hashing and
gating, which only one loop over all steps of different keys could overlap with the misses. That loop would have to copy
values before their leases are validated and before the size of the reply is known, and was not built.

## Many connections

With 3,400 connections and 3 keys per message, `send()` takes 52% of the time and `recv()` 10%. The index takes 8%, in
five dependent misses that 3 keys cannot overlap, and reading the clock 4%.

| Change | Idle | Busy, two runs |
|---|---|---|
| Prefetch the next completion's stream, and the connection before `recv()` | 1.01 (0.94-1.12) | 1.03, 1.02 |
| CUBIC instead of BBR | 1.00 (0.91-1.09) | 0.97 |
| Reno instead of BBR | 1.00 (0.91-1.09) | 1.03, 0.96 |

None was kept. Receiving from several connections before one common lookup could save at most the index's 8%.

The bare server that is the reference was too weak: slotkv reached 1.29 times its rate in one run, and its p99 was
156 ms. It had cold buffers per connection, and closed the connections of the previous measurement in quadratic time. It
now shares two buffers and indexes its connections by descriptor. Against it, on the idle VM, slotkv serves 106 k messages/s
(103-106) of 113 k (102-123), or 94%. At 50 k messages/s its p99.99 is 383 us (350-664), and the bare server's 408 us.

## Small reads beside large ones

Batches of 10 keys at 5,000 per second, on a core that another client saturates; a busy VM. Alone their p99 is 130 to
140 us.

| Beside | p99, us |
|---|---|
| Batches of 1,000 | 262-391 |
| Batches of 10,000 | 350-1,081 |
| Values of 1 MiB, each in one `send()` | 545-889 |
| The same, 256 KiB sent at once and the rest copied | 696-999, and 0.74 times the large values per second |

Splitting the send was worse on both counts, so it was not kept. Beside batches of 10,000, Valkey's p99 was 19 ms.

## One hot partition

| Reads of one partition | Thousands of keys per second, 3 runs |
|---|---|
| On any core of a 4-core node | 13,044 (12,467-13,630) |
| On one core | 3,143 (2,768-3,325) |

The second row is an upper bound for reads on the owner only, since it leaves out the forwarding.

One key was read 20,000 times per second, one key per batch, with the log on tmpfs. No read was contended or held.

| Writes of that key per second | Read p50, us | Read p99, us |
|---|---|---|
| 0 | 20-21 | 68-76 |
| 20,000 | 24-34 | 112-163 |
| 200,000 | 23-32 | 105-134 |

A read never waits for a sync, because the index changes only after the commit, within one short version change.
Concurrent misses share a flash read per core: `ConcurrentMissesShareOneReadAndCongestTheReader` gets 1,000 answers from
one read. Sharing across cores would put a shared table on the path of every miss, to save at most one read per core.

With 15% of the load on one partition of a 3-node cluster, its leader has 43% of the keys instead of 33%, or 1.3 times
as many. Its cores stay within 1.09 of their mean, so the remaining loss is between nodes, and only moving leaders or
reading from followers can remove it. In one short run on the idle VM, that load reached 94% of the unskewed peak, and
15% on one key 108%. There, with the log on disk, the key that is read and written 20,000 times per second had a read
p99 of 87 us and a write p99 of 750 us.

## Reads from flash

Uniform lookups on three 2-core nodes that share one virtio disk. On the busy VM they reached 93 to 102 k reads/s, and
fio 99.5 k/s at depth 128 directly afterwards. The kernel's block layer takes most of the CPU time, largely in the lock
of the device's single queue. The three nodes' 288 reads also exceed its 256 tags, so io_uring passes some to workers.

| Change | Rate, idle VM | Rate, busy VM | CPUs per node, idle VM |
|---|---|---|---|
| None | 44 k/s per node | 31 k/s per node | 1.52 |
| Sleep instead of polling while 8 disk operations are in flight | 0.95 (0.87-0.98) | 1.06 (0.98-1.10) | 0.96 |
| The same from 16 | 0.91 (0.80-0.99) | 1.03 (0.99-1.10) | 0.95 |
| A lookup depth of 64 instead of 96 | 0.95 (0.85-1.10) | 1.08 (0.96-1.19) | 2.00 |
| Sleep from 8, and a depth of 40 | 0.88 (0.82-1.10) | 1.06 (0.95-1.13) | 0.81 |

Sleeping raises the reads per CPU second from 29 k to 44 k, but loses throughput on the idle VM, and would delay cached
reads beside a copy or scan. The cores are dedicated, so it was not kept; `spin_interval` set to 0 sleeps always. At
150 k Zipf lookups/s it did not change the p99 (3.5 to 4.7 ms against 3.1 to 4.8 ms, with 137 MiB per node).

One short run on the idle VM, with 2 M keys and 137 MiB per node; Kvrocks had the memory of all three:

| | slotkv | Kvrocks |
|---|---|---|
| Uniform lookups per second and core | 20,333 | 6,738 |
| The same per CPU second | 27,507 | 22,000 |
| Flash reads over those of fio's best setting | 0.69 | |
| The main job's peak per core | 76,643 | 18,643 |
| Its p99 at 150 k lookups/s | 1.4 ms | Overloaded |
| Resident memory and page cache, MiB | 357 | 414 and 23 |

Three times Kvrocks per CPU second would be 15 us per read. With sleeping and a depth of 40 it took 21 us.

## Overload

The runner's `overload` case offers twice the closed-loop peak for 2 s. One short run on the idle VM:

| | Main job | Only lookups |
|---|---|---|
| Lookups served, over the peak | 1.57 | 0.95 |
| Updates served, over the peak | 0.29 | |
| Peak resident memory of a node before and after, MiB | 1,194 and 1,209 | 1,209 and 1,209 |
| Seconds until the latency of lookups has recovered | 0.15 | 0.15 |
| The same for updates | 2.25 | |

No key got an error. Updates limit the main job's peak and yield to lookups, so lookups exceed their peak while updates
fall far below theirs. The generator then holds 512,000 updates, which the server has not read. They are two seconds
of the peak update rate, and draining them beside the new load is the recovery time. On the busy VM, with seven
saturated generator threads, lookups alone fell to 0.58 of their peak in one run.

## A third pass: the messages of the main job

A message of the main job has 29 keys. On an 8-vCPU VM it took 23 us, by a profile of lookups alone at 800 k/s per core:

| Part | us |
|---|---|
| `send()`: transmission with the loopback's receive path 6.7, allocating and zeroing pages 1.8, the copy and the rest 1.9 | 10.4 |
| `recv()` and the poll of the ring | 4.1 |
| Values: prefetching 2.3, copying 1.8 | 4.1 |
| Index, of which 1.4 is one prefetch that waits for its page walk | 3.3 |
| Routes 0.4, validation 0.5, slot hashes 0.4 | 1.3 |

So three fifths are the kernel's, and most of the rest waits for memory. Validation is 2%. Switches changed under one run, as above. The cells are
the change in busy time per key, with its standard error, in percent:

| Change | Main job | Uniform batches of 100 | Zipf batches of 33 |
|---|---|---|---|
| Prefetch each key's route while parsing | -0.8 +- 1.8 | +1.5 +- 0.8 | -0.4 +- 0.5 |
| Distances of 12 and 6 instead of 24 and 12 | -0.4 +- 2.2 | +2.0 +- 2.1 | |
| Distances of 8 and 4 | +3.2 +- 1.4 | | |
| All first lines at once, then 16 ahead | | +0.2 +- 0.8 | +0.2 +- 0.6 |
| First lines during validation | +7.2 +- 1.6 | | |
| No first lines; whole values 16 ahead | | -1.8 +- 1.0 | +3.2 +- 0.8 |

None was kept. The last looked like a gain of 10% in a standalone copy loop. In that loop a value took 60 to 68 ns whether it was copied or only
loaded, so the copy is hidden behind the misses. Prefetching and copying without branches took 70 to 79 ns, and `rep movsb` 75 to 77. The only
change that lowered the cost in the main job was [sharing sends](scheduler.md#spacing-by-utilization).

Uniform batches of 100 spend 42% of their time on the values, and 13% in the index. With TLS they reached 1,294 to 1,359 k keys/s, against 2,228
to 2,762 k without it in an earlier run. OpenSSL 3.0 takes a third of that core, and the copy of the records at most 6%.

A cluster client splits a batch into one `MGET` per slot. Each had serial cache misses, as pipelined frames of one key had. The generator never
showed it, because it sends `GET` for a single key. A pass now prefetches for consecutive small `MGET`s. Pipelines of 100 with one key each, in four
alternating runs with every reply compared: 412, 471, 478 and 398 k keys/s before, and 643, 1,040, 1,066 and 978 k after. The first version
also looked past other commands, and slowed pipelines of `GET`s with a rare `MGET` by 7% or more, since it parsed them twice.
