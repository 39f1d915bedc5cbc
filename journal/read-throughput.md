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

Long keys spend 24% of the time in SHA-256 and 8% in the slot hash. The digest is part of the footer format, and stays.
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
