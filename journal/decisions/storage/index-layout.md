# The layout of the index

## Problem

One table per slot, with 24-byte entries and at most 32 bytes per key, from 300 keys per slot to tens of
millions. No step may be long, readers take no lock, and an insert that was admitted must succeed later
without waiting for readers.

All times come from `slotkv-microbench` (`-DSLOTKV_BUILD_MICROBENCHMARKS=ON`) on a 32-vCPU EPYC VM whose
load average was between 4 and 78. They are noisy: the same binary gave 157 and 319 ns for one case. On
that machine a dependent load from 150 MB to 1.6 GB takes 200 to 350 ns, and 6 to 11 ns with 100 in flight.

The sections up to "Digests of long keys" describe the first layout. [Sorted leaves](#twenty-bytes-per-key) replaced it.

## Options

Only the last was built; the others were rejected by calculation.

| Layout | Why not |
|---|---|
| Inline buckets, doubled when full | The load falls to 45%: over 50 bytes per key. |
| Open addressing in chunks that are reallocated 10% larger | Fits 32 bytes, but each step retires a chunk. With a stalled reader that garbage has no useful bound, and chunks of all sizes fragment the memory. |
| One-line buckets of tags and 4-byte references | Needs a 67% load at all times, which splitting does not give. |
| A hash trie: 16-way nodes, 40-tag leaves, dense pages of 8 entries | Chosen. Three fixed sizes, growth in place, no tombstones, and scans in hash order. |

This misses the goal of one cache miss per hit: a hit reads the slot header, one or more nodes, a leaf and an
entry. Nodes, leaves and pages keep their type, so they are reused without a grace period, and memory that
tables have used never returns to the cache.

| Keys | Slots | Bytes per key | Highest over the last half of the load | ns per lookup, no value |
|---|---|---|---|---|
| 5 M | 16,384 | 29.3 | 30.1 | 44, 52, 55 |
| 50 M | 16,384 | 30.0 | 30.4 | 69 |
| 5 M | 1 | 29.9 | 31.0 | not run |
| 50 M | 1 | 30.9 | 30.9 | 159 |

The longest single operation, with tables growing into a full cache, takes 9 to 10 us (p99.99 5 us). That is
each operation's fastest of three identical runs; single runs showed 0.2 to 8 ms.

## Lookups

3 M keys, values of 256 to 768 bytes, batches of 100, copy included. A scratch program alternated the
variants 31 times in one process; these are the medians.

| Variant | ns per key |
|---|---|
| Roofline: one bucket line and 512 aligned bytes | 49 |
| The same with these sizes and alignments | 57 |
| Stages over 32 keys | 128 |
| **Stages over the whole batch** | **107** |
| The same with prefetches to L2, or non-temporal | 110, 106 |
| The same with a constant number of prefetches per value | 113 |
| The same without counting hits | 104 |
| Tag matching pipelined 8 or 16 keys ahead of the value prefetches | 130, 130 |
| Pipelined, prefetching only the first 64, 256 or 384 bytes | 171, 150, 128 |

Pipelining was expected to hide the arithmetic behind the values' misses, and lost. The result misses the
roofline by about 50 ns, which is what the lookup without a value costs. Under heavier load the committed
benchmarks, which also check each value, gave 163, 177 and 182 ns against a roofline of 68, 76 and 85.
A layout with entries inside the bucket could recover part of the difference, and is the next thing to try.

## Changes

Prefetching one key could reach only its leaf, and blocked on the nodes. Now `Prefetch()` collects keys and
runs the readers' stages over them when the first is needed. Three alternating runs, in ns:

| | Leaf only | Staged batch |
|---|---|---|
| Insert, 5 M keys | 420, 468, 496 | 170, 219, 235 |
| Overwrite of a cached value | 1,072, 1,245, 1,264 | 556, 604, 638 |

## Reserving memory for admitted keys

The worst case of one insert is 320 bytes, or 16 MB for 50,000 keys. A client can cause it once per table by
counting keys; beyond that it depends on the keyed hash. So the reservation is the worst case once per table,
plus 512 more, plus 38 bytes per key, against a mean of 30.

At first only inserts used a reservation up. The log counts every uncommitted put, so a burst of overwrites
took memory from the cache for good. Now every `Set()` does.

## Digests of long keys

In ns, the best of five runs:

| Key bytes | SipHash-128, new `EVP_MAC` context | Reused context | SHA-256 of secret and key |
|---|---|---|---|
| 32 | 170 | 112 | 83 |
| 64 | 185 | 108 | 127 |
| 1,024 | 601 | 539 | 870 |

OpenSSL's SipHash needs an allocation per key or a context per thread. Truncated SHA-256 needs neither and is
as fast for typical keys, given the processor's SHA instructions.

## Twenty bytes per key

With 8 times more data than memory, the index took 222 MiB of a 549 MiB node, and it was full at 13 times. Of its 30
bytes per key, 16 were the key, 8 the word, and 6 the tags, the page references and each leaf's partly used page.

### What identifies a key

| Option | Bytes per key | Verdict |
|---|---|---|
| The exact key, permuted, without its implied bits | 23 to 24, calculated | It has no side effects, but misses the goal, and 20 times more data than memory would not fit. |
| The same, also without the 14 bits that the slot's CRC implies | 21 to 22, calculated | A hash tag breaks the implication, and a caller's wrong slot would confuse two keys. |
| **A keyed digest of 96 bits** | 19.4 to 19.9 | Chosen. The slot is not counted as implied, because a client can choose it. |
| A 32-bit fingerprint, verified against the record | 11 to 12, calculated | See [below](#fingerprints). |

A digest cannot be turned back into its key. Three things limit what that costs:

- A cached value has its key in its header, which grew from 32 to 48 bytes. So handing the cache to a new leader, and
  scanning cached rows, read nothing. A node that caches every row needs 6 bytes more per key than before.
- One more bit gives keys of up to 11 bytes codes of their own.
- 16 bits of the digest depend only on the key's size and its first 6 bytes, which are a table's ID. An export of one table
  skips the others' rows as before. The other 80 bits are a bijection of the other 10 bytes, so two rows of one table never collide.

Listing or expiring an uncached key of 12 to 16 bytes now reads its record, as it always did for longer keys.

SipHash would add tens of nanoseconds to each lookup. The digest is instead a strongly universal hash of three
multiplications, for which the bound of 2^-96 per pair is a theorem, provided that keys are chosen without knowledge of the
secret. It is not a pseudorandom function, and scans reveal 64 of its bits, so [a cipher](../../bugs/storage/cursors-reveal-index-hash.md) hides those.
The target fleet has 2^53.4 pairs of keys that share a slot on each of three replicas, so the chance of any collision is 2^-41.

### The leaf

An entry is 18 bytes: 91 bits of the code, and 53 for a location in a file of 64 GiB. A larger file takes 20 bytes, and so does
an expiry time. That leaves 2 bytes for everything else. A scratch program alternated the variants on an otherwise idle 8-core VM.
The times are in ns per key, without values, as the range of three runs at 5 M keys and of two at 50 M.

| Layout | Keys | Bytes | Lookup, uniform | Lookup, Zipf | Overwrite | Insert |
|---|---|---|---|---|---|---|
| The first | 5 M | 29.2 | 47-57 | 49-52 | 114-122 | 170-184 |
| 80 unsorted entries with tags, matched by SSE2 | 5 M | 21.4 | 60-76 | 54-64 | 142-157 | 170-192 |
| **240 sorted entries in 64 buckets** | 5 M | 19.9 | 71-77 | 67-75 | 150-159 | 290-362 |
| The first | 50 M | 30.0 | 138-149 | 122-126 | 231-246 | 249-254 |
| Tags | 50 M | 22.2 | 167-174 | 144-151 | 279-303 | 246 |
| **Sorted** | 50 M | 19.4 | 136-148 | 118-125 | 223-227 | 426 |

A sorted leaf needs no tags, so it can be six times larger, and the leaves of 50 M keys take 34 MB instead of 130. That pays for
the longer search in a large index, but not in a small one. With 3 M cached values and their copies, before the hint below, a
lookup took 184 to 237 ns against 185 to 214, and an overwrite 734 to 769 against 643 to 682. Inserts are the price: each page
is a circular buffer, and an insert still moves about ten entries in five pages.

| Variant of the sorted leaf, at 5 M keys | Lookup | Overwrite | Insert | Verdict |
|---|---|---|---|---|
| Entries packed to the bit, as wide as the file needs | 72-74 | 187-199 | 372-412 | Saves 0.4 bytes at best. |
| Two aligned words and 16 more bits | 67-78 | 164-212 | 317-372 | Kept. It was expected to gain much more, but the time goes to TLB misses. |
| Prefetching both ends of the bucket at once | 79-86 | 179-198 | 333-343 | Lost. The search rounds were not the cost. |
| The same, then one loop per key instead of rounds | 82-99 | 177-187 | 306-332 | Lost. |
| The write prefetcher passes on each position as a hint | | 150-159 | 290-362 | Kept. |

### Making it fast again

The sorted leaf read 40% slower than the first layout at 5 M keys. The guess that TLB misses explained it was wrong: Zipf lookups
were as slow as uniform ones, so the cost was instructions. These are ns per key at 5 M keys on an idle 8-vCPU VM, as the best and the
worst of three alternating runs. The worst is often 1.5 times the best for the same program.

| Change, cumulative | Lookups, 100 uniform | 100 Zipf | Overwrite | Insert |
|---|---|---|---|---|
| The first layout | 31-35 | 27-28 | 64-98 | 93-111 |
| Sorted leaves, as above | 41-50 | 40-43 | 87-96 | 205-315 |
| Contiguous entries, a compiled-in page format, no next position for a key that was found, and the prefetcher's whole result instead of a hint | 35-59 | 33-59 | 75-78 | 186-232 |
| Bucket bounds loaded as bytes and updated without a branch; an insert prefetches only the entries that move | 34-60 | 32-47 | 68-114 | 183-239 |
| Hashing overlaps the misses of the roots | 34-61 | 32-54 | 72-124 | 169-263 |
| `CanInsert()` remembers its grant, which this program calls once per 32 keys | 34-35 | 31-32 | 72-97 | 182-259 |
| A prefetched search in one cache line | 32-37 | 30-37 | 76-80 | 162-178 |

The four changes of the third row were timed only together. Last, GCC built that cache line on the stack and copied it with wide
loads, which stalled on store forwarding; assigning each field saved 6 ns per overwrite. Five runs at 5 M keys and two at 50 M:

| Layout | Keys | 100 uniform | 100 Zipf | 30 Zipf | 100 absent | Overwrite | Insert |
|---|---|---|---|---|---|---|---|
| The first | 5 M | 41-45 | 29-38 | 37-46 | 23-32 | 69-101 | 138-144 |
| Sorted, before | 5 M | 49-62 | 47-61 | 47-74 | 38-56 | 94-156 | 233-287 |
| **Sorted, now** | 5 M | 35-52 | 32-50 | 50-61 | 36-74 | 69-103 | 183-230 |
| The first | 50 M | 75-79 | 61-71 | 62-72 | 42-55 | 137-160 | 145-193 |
| Sorted, before | 50 M | 94-131 | 67-106 | 65-66 | 86-87 | 169-171 | 342-401 |
| **Sorted, now** | 50 M | 62-78 | 62-68 | 76-79 | 69-71 | 116-125 | 256-262 |

Overwrites and batches of 100 are level with the first layout again, within about 10%. Batches of 30 and absent keys still take
13 to 27 ns more per key, and a new key 1.3 to 1.8 times as long, since it touches about twelve cache lines.

Contiguous entries are unaligned, so they cannot be C++ atomics. They are volatile accesses between two fences, which
ThreadSanitizer is told to skip. It still checks the versions, the references and the cached values.

These gained nothing. They ran side by side on a loaded machine, so each figure is the best of five or six runs.

| Variant | Expected gain | Result, against the unchanged code |
|---|---|---|
| Prefetching the neighbors or the bucket's ends, in four ways | Later rounds miss no cache | 30 Zipf: 43 to 46 against 43 |
| Prefetches in a tight loop of their own | More TLB misses overlap | 100 uniform: 33 against 32. Insert: 173 against 164 |
| A bit mask of the unfinished searches instead of a list | No store address depends on a load | 100 uniform: 35 against 32 |
| Neighbors prefetched, then one loop per key | No rounds | 30 Zipf: 40 against 43, but 100 uniform: 38 against 32 |
| An insert's prefetch four keys ahead of its use | It overlaps the moves | Insert: 180 to 193 against 192 |

An unsorted last page as an insert buffer was not built. By calculation its merges cost two thirds of what it saves, and it adds a
step to lookups.

### What broke

The worst case of an insert grew from 320 to 480 bytes, and the smallest node could no longer reserve for its largest entry.
The reservation had assumed a staging table for every slot. It now counts those that exist.

A 64 MiB node has about 17 keys per slot, and held fewer than before: the smallest table had grown from 256 to 416 bytes. Giving
small indexes 5.5 MiB more broke the memory limit, at 68 MiB. An index below 32 MiB now has pages of 4 entries instead of 16, with which
no table size takes more memory than before, on average.

Objects now come from slabs, since a page's reference is its index. Three of 400 simulator seeds, all with a tiny index that fills, then
never settled: an index could lack a slab while its fill was below every threshold. The capacity now excludes one partly used slab per type.

A nearly full node sometimes could not restart after a crash, with either layout. Entries above the durable commit mark are
uncommitted again, and recovery reserved the worst case for thousands of them at once. It now falls back on a trial insert.

### Fingerprints

With a fingerprint, an overwrite of an uncached key must first read the record. That was not built, but emulated on three nodes
that share one disk, at 8 times their memory. Uniform updates ran at 489,000 per second, and at 77,000 with one uniform lookup
each (one run). Recovery would also have to tell keys apart. Three later alternating runs with 8 M keys and 549 MiB:

| | Digests of 96 bits | Fingerprints, emulated |
|---|---|---|
| Uniform overwrites, k/s | 363, 360, 378 | 109, 98, 103 |
| Flash reads that they cause, k/s | 0 | 93, 87, 83, or most of the device |
| Cache, MiB | 287 | 344, calculated |
| Ideal hit ratio of the main job | 0.881 | 0.894, calculated |

The main job would miss a ninth less, but the reads for its updates would take back half of that.

### Restart and scans

At first, a node replayed 8 M keys on 2 cores in 2.6 s, while the others served from the same disk. With the faster leaf, and three
nodes starting together, it took 1.34, 1.48 and 1.28 s, or 2.7 to 3.1 M keys per second and core. That includes about 2.7 M overwritten
records. It also includes passing the optional value by reference: its copy stalled on store forwarding, and a profile had 18% of the
replay in the two functions that made it. The whole cluster was healthy 2.9 s after its start, or 1.4 M keys per second and core.
The replay is limited by the CPU, not the device.

`SCAN` through redis-py on one connection listed 51, 54 and 57 k uncached 16-byte keys per second, one flash read each. With
about half of the values cached it listed 104 k (one run).

## The reservation for each type of object

An independent model tester aborted release 0.2.0 with one `MSET`, since a table that gains a level allocates twice the nodes that were reserved. A surplus for pages
usually hid that. `IndexReservationTest.CoversEachTypeOfObjectAtEveryTableSize` removes the surplus, one type at a time. It passes with the present rates, and fails
with the former rate for nodes.
