# Scans for clients

## Problem

Exports, dumps, dropping a table and `SCAN` all need the keys of a slot. The copy between replicas already walks a
slot's hash trie with a cursor that splits, merges and cleaning do not disturb. It lacked filters, memory admission,
leases and a cursor that can leave the node.

Measurements: three 2-core nodes on one busy 32-vCPU virtual machine with one disk, which other work shared.

## The order of keys

Each data directory seeds its hash with its own secret, so a cursor means nothing on another node.

| Option | Verdict |
|---|---|
| One order for the cluster | Needs a shared secret, which existing directories lack. Not built. |
| Put the seed in the cursor, so that a new leader can skip what was returned | Gives clients the seed, and 40 keys with one hash stop a node. Not built. |
| Walk the log, which would read sequentially | Slots are interleaved in it, and the cleaner moves records behind the cursor. Not built. |
| Name the order in the cursor, and restart the slot on a mismatch | Chosen. It costs the slots in progress, and the page says so. |

For the same reason a cursor is the shortest prefix that separates two neighboring hashes, never a key's whole hash.
`SCAN` has 14 bits of slot, 9 of order and 30 of hash, since some JavaScript clients keep a cursor in a double. Rounding
the hash down can repeat a key, and could loop, so a page must advance those 30 bits.

## Patterns

Backtracking costs pattern size times key size, about a million steps for one 1 KiB key. The bit-parallel automaton
costs at most four word operations per byte, for 255 elements. Of 3,000 random patterns, Valkey disagreed on 12; the 7
that were printed were `**` or `***`, which match the empty key here and not there.

## redis-py saw one node of three

The first `scan_iter()` returned 1,005 of 5,000 keys without an error. redis-py labels a node by its first appearance in
`CLUSTER SLOTS`, and the first range names two followers. Dropping followers would end `READONLY` reads. Instead each
leader's first range moves to the front, cut to one slot where it has to omit a follower. The reply is then unsorted.

## Speed

Exporting 1,000 rows among 2 M keys took 0.65 s with the cores 5 to 10% busy. The first guess, the cost of hashing and
sorting keys that the prefix rejects, was therefore at most a tenth of it. A finished page kept its 64 KiB of admitted
memory while it waited 2 ms for a shared frame, so 16 pages filled the connection's backlog.

| Seconds, alternately | Before | Small pages release their memory, large ones leave at once, and the filter precedes the sort |
|---|---|---|
| 1,000 rows among 2 M keys | 0.65, 0.64, 0.64 | 0.10, 0.11, 0.10 |
| 1 M cached rows | 1.45, 1.45, 1.42 | 0.88, 0.84, 0.71 |

These changes were timed only together. From flash, a dump read 86 k records/s, against 107 k/s for fio's random reads.
During an unpaced export, about 2% of the tasks exceeded 50 us; that was before these changes, on a preempted machine.

## Pacing

With rows in memory, a step every 250 us per core gave 219 to 229 k records/s, and the main job's p99 was 512, 451 and
631 us against 528, 506 and 444 us alone. With rows on flash:

| Floor of scan reads per node | Records/s | p99 alone, ms | p99 beside a dump, ms |
|---|---|---|---|
| 16 MiB/s | 17 k | 7.8, 7.1, 5.5 | 10.8, 20.3, 8.9 |
| 4 MiB/s (chosen) | 7 to 8 k | 1.3, 1.5, 3.9 | 2.6, 1.0, 1.4 |

The two rows have different hit ratios (0.76 and 0.80 to 0.91), and the disk's noise exceeds the effect in the second.
Three nodes also spend three floors on this one device. A quiet machine should repeat it.

## `SCAN` through a stock client

redis-py's `scan_iter(count=1000)` on three idle 2-core nodes with a tmpfs returned 1,000 keys in 14 ms and
1,000,000 in 3.2 s, in one run each. No peer was timed, and the client's share of that time is unknown.
