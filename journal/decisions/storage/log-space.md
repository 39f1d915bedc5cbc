# Group commit, cleaning and reserved space

## Group commit

One batch is in flight per partition. Each header names the end of the previous batch, so an intact
header after a gap proves damage, and cutting a torn tail takes one zeroed block. Entries are formatted
when the write starts, not when they are appended. Admission then depends only on memory and space, and
copies, installs and carried entries share the queue. A lone append takes one write; with a 512-byte
value, padding adds 58% to it. At saturation padding is 0.1% or less.

## Throughput

One core, 16-byte keys, 512-byte values, 2,000 entries in flight, 1 M keys in 900 MiB (61% full), uniform
overwrites. The machine and its disk were shared and busy (load average 24 to 53 on 32 cores; `fio` got
320 MiB/s of synchronous writes), so the rates are lower bounds and only large differences mean anything.

| Version | Load, k/s | CPU per entry | Overwrite at write amplification 1.68, k/s | CPU per entry |
|---|---|---|---|---|
| Overlapped I/O, prefetch of the leaf only | 281 | 2.1 us | 166 | 3.8 us |
| The index's staged prefetch | 469, 352, 353, 298 | 0.9 to 1.6 us | 320, 205, 149, 136 | 1.8 to 3.7 us |
| The cleaner prefetches groups of 32 | 298, 334, 346 | 1.1 to 1.6 us | 337, 132, 140 | 1.5 to 2.8 us |

With 16-byte values, where the disk is no limit, it loaded 1.0 M entries per second at 0.64 us each.
500,000 entries of 512 bytes per second fit the CPU cost but were not observed on this disk.

The first version pre-wrote segments and wrote survivors with one durable write after another. In
another configuration (73% full) it loaded 154 k/s and overwrote 47 k/s, and a larger load stalled at
about 100 MB/s waiting for segments. Both now issue volatile writes and sync once per segment. The two
changes were not measured apart.

## Deadlocks that the model test found

The cleaner needs the log, because commit marks must be durable before a victim is freed. The log needs
the cleaner for space. Marks therefore overtake queued entries and have space of their own. Several
versions of that rule were wrong:

1. Entries needed a spare segment, and so did carried ones. A stalled entry pinned the segments that
   would have become the spare (seed 4). Entries may now use half of the last segment, and are carried
   sooner when space is short.
2. That half was checked before each entry, without its footer space. One entry of many small mutations
   filled the segment and left nothing for marks.
3. Admission counted segments that had not been pre-written. When the file system filled up, admitted
   entries had no room. Only pre-written segments count now, so the first put waits for five of them.
4. A carry waited until the unsealed segments were three times the uncommitted data. On a full disk,
   marks and empty entries used up its space meanwhile (one seed in 20,000). Carrying at each new segment
   alone was worse, with five failures: carries began that could not finish, and blocked the queue. A
   carry now begins early and only if it fits. Otherwise writers get `kBacklog` until the slot commits.
   After that, 20,000 seeds passed.

The second and third appeared within 1,300 seeds of each of seven starting points, once the model
limited the file system's size. The space for marks is still finite: half a segment, which is 2,048
separate flushes at the smallest production size. No seed has exhausted it, even with 6 KiB segments. A directed test later did: [marks-exhaust-the-log.md](../../bugs/storage/marks-exhaust-the-log.md).

## Choosing victims

The score is age times reclaimable bytes over copied bytes. The unused middle of a survivor segment and
the padding of two passes do not count as reclaimable. Cleaning would recreate them, and could go on
forever without freeing anything. When no victim is left, puts get `kDiskFull` even below the limit on
live bytes, which covers the waste of large records.

The smallest segment first held exactly two 1 MiB records and one footer page. The cleaner adds a page
per pass, so it could store only one record in each and the disk was full early. It now has two pages.

## Memory outside the index

Per partition, computed for the worst case. About 5 MiB of it is for 2 MiB entries and 1 MiB records.

| Store memory, disk, partitions | Segment | Memory | Retained entries |
|---|---|---|---|
| 28 MiB, 128 MiB, 2 | 2 MiB | 7.6 MiB | 9,557 |
| 76 MiB, 2 GiB, 2 | 2 MiB | 8.7 MiB | 25,941 |
| 364 MiB, 8 GiB, 2 | 8 MiB | 15.5 MiB | 124,245 |
| 186 GiB, 3.8 TiB, 64 | 64 MiB | 84.7 MiB | 2,026,666 |

Uncommitted empty entries, about 200 bytes each, are outside this budget, so that a reconfiguration of
every slot cannot block other writes.

## A writer that waits for commits is no busy writer

Seed 902642 of the model test's upgraded directories answered `kBusy` forever. The first guess, that the wider write alignment had
used up the last segment for marks, was wrong: the upgrade only made the disk fuller than admission allows. A durable, uncommitted
entry pinned the one segment that the cleaner could have freed, and a frame that needs no admission waited in the queue for that
segment. Admission took any queued item for local I/O in progress. Only a commit could make room, and on a follower `kBusy` pauses
the link that carries the commit notice. The answer is now `kBacklog` whenever the writer awaits a segment that nothing is about to
free. 9,000 further seeds of upgraded directories passed.

## The resulting rules in 0.4.0

manifest copy 0 | manifest copy 1 | segment 0 | segment 1 | ...
    segment:  body ->   unused   <- footer page 1 | footer page 0

Every write covers whole physical sectors of 4 KiB, and none touches a sector that holds acknowledged data. A power
loss therefore cannot damage that data, even on a drive that emulates 512-byte sectors.

Segments get disk space shortly before their first use, and are recycled afterwards. They are filled
with zeros, or only allocated while the partition logs more than about 60 MiB/s. The file never
shrinks. Live data may take about 92% of a partition with 256 segments or more, and 75% of one of 64 MiB.
A record takes its key, its value and 49 bytes, plus alignment. It cannot span segments, so one above 1/64 of a segment is
also charged for the gap that records of its size leave, and the capacity falls by any larger gaps that the cleaner cannot avoid.
A value of 710 kB takes half of a 2 MiB segment.

Two segments are reserved for deletes. An entry above a quarter of a segment is refused earlier than smaller ones, so that
it also fits on the followers. With segments below 4 MiB, a full partition can therefore refuse a `DEL` of over about 15,000 keys.

The last half segment of the log, and 24 more bytes for each uncommitted entry, take only marks. The cleaner and the seal of a
segment need those to free space.
