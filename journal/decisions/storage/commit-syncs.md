# A sync per commit, a commit window or a shared sync

## Problem

At 470 appends/s per core, a group commit holds one entry, so each entry pays for a device flush. A node with more
partitions than cores also has many commits in flight at once.

## Options

Both alternatives are in the commit "Add a commit window and a sync that a node's cores share", which the next one reverts.

- **Own sync:** each group commit is one write with `RWF_DSYNC`.
- **Window:** commits start only at multiples of 1 ms, on all cores together.
- **Shared sync:** commits are volatile writes. One `fdatasync` at a time, of any waiting partition's file, completes all
  writes of the node that ended before it began.

Three 2-core nodes on an idle 32-vCPU virtual machine, one disk, three alternating runs of 1 s. Latencies are in us.

| Partitions per node, load | Own sync | Window | Shared sync |
|---|---|---|---|
| 2, 470 appends/s per core: p50 | 428, 412, 428 | 942, 963, 983 | 434, 461, 475 |
| The same, p99 | 791, 745, 684 | 1,491, 1,532, 1,548 | 795, 852, 909 |
| The same, commits/s | 2,741, 2,654, 2,796 | 2,244, 2,280, 2,132 | 2,768, 2,902, 2,814 |
| 2, saturation: k puts/s per core | 75, 101, 80 | 80, 85, 79 | 77, 75, 100 |
| 64, 470 appends/s per core: p50 | 528, 455, 481 | 1,147, 1,040, 1,057 | 524, 537, 532 |
| 64, 470 appends/s per partition: p50 | 6,914, 7,012, 5,865 | 7,209, 7,799, 5,964 | 5,014, 4,391, 3,457 |
| The same, p99 | 16,056, 15,860, 15,401 | 15,729, 17,826, 13,566 | 7,897, 6,980, 6,619 |
| 64, saturation: k puts/s per core | 48, 53, 52 | 50, 45, 47 | 47, 59, 56 |

## Choice

Each commit keeps its own sync. A window doubles the latency at low load, and gains nothing at saturation. A shared sync
equals an own sync with one partition per core.

It does halve the p99 when 192 partitions offer one disk 90,000 appends/s, which is three times the load of one production
machine on a device that completed 40,000 to 64,000 commits/s. It is not kept as a switch, because it is not safe: the sync of one
file covers another only as a side effect of flushing the device, and not at all for a write into allocated space, whose extent
change stays in the other file's metadata. A safe form needs one file for all partitions, which is a new format.

A node with 64 partitions on 2 cores works, at about two thirds of the write rate of one with 2.
