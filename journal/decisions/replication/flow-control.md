# Flow control without deadlock

## Problem

An uncommitted entry stays in memory. A partition admitted its own writes below U, a 64th of its memory, and other leaders'
entries below 2U. Tests found two deadlocks on real processes:

| Case | Cycle |
|---|---|
| Entries larger than U, no fault | Each of three nodes appends one entry of its own, is then above 2U, and refuses the other two. |
| One crash under load | A pending configuration commits nothing until each voter has the whole log. A voter with less memory than its leader, or with several leaders, reaches 2U with a part of each. |

The simulator had missed both: its entries had at most 2 KiB against a U of 8 KiB, and its nodes were equal.

## Options

| Option | Verdict |
|---|---|
| Admit an entry only if it fits below the limit | An entry above U would never be admitted, and a stream of small entries starves a large one. |
| Followers' limit of 2U + E, where E is the largest entry | Correct, but raises the limit on large partitions, which do not need it. |
| Followers' limit of U + max(U, E) | Chosen. Nothing changes from about 130 MiB per partition on. |
| One pending slot at a time may exceed the limit | Bounds the excess, but two slots can each hold that permission on one of the two nodes that both need. |
| Pending voters have no limit | Chosen. |
| Exempt only one of two pending voters, as for disk space | A third voter that refuses is removed. A small node would be promoted and removed again for as long as the load lasts. |
| Write the tail to disk and free its memory | The commit needs the mutations, so it would become asynchronous. |

## The argument

1. A pending voter is never refused for memory. A pending configuration of live nodes therefore gets its whole log on every
   voter, is activated, and commits that log.
2. Any other entry that a follower holds is on two voters, or is committed already. It is freed without a further
   admission anywhere. A part of a copy is freed once it is written. An entry that a later leader did not adopt is replaced, and
   its replacement is exempt from the limit too.
3. Only entries that a node admitted as a leader await an admission elsewhere. They take less than U + E, which is at most the
   followers' limit. Once the entries of 1 and 2 are freed, the next entry of another leader is admitted, whatever its size.

A commit notice can be queued behind a postponed entry. That wait ends after 20 ms with a refusal, which unblocks the connection.

## Evidence

Each fix has a planted bug that takes it out. See [catch-up.md](catch-up.md#simulation) for the seed counts.

My first argument was incomplete, and the widened simulator found three more faults within 3,000 seeds:

| Fault | Fix |
|---|---|
| A small learner refused entries while the commit position was queued behind them, and was probed only 100 to 200 ms later. It never kept up. | A follower that has progressed since its last refusal is probed at once. That seed's refusals fell from 683 to 10. |
| A larger node's hot slot kept a small follower above U, so that node's own writes starved. | Its own entries may always take U / 4. |
| The sweep of held writes kept its order, so its first slot took all the room that each commit freed. | A slot that got room goes last. |

My first guess for the first row was that superseded entries filled the learner's memory. That was wrong for this seed, but nothing
excluded it, hence the exemption in step 2.

Seed 1441 later showed that freedom from deadlock is not freedom from starvation. A hot slot refilled a small node's memory after
every commit, so one chunk of each copy of another slot was refused, and the copy restarted 146 times. A chunk, like a committed entry
in a replay, is freed as soon as it is written. Both are now admitted beyond the limit while the writer is idle, that is, one at a time.
The first version of that starved the other side: the writer was never idle, so another connection's entry never reached the 20 ms
timeout, and the commit notice behind it never arrived. The timeout now runs until an entry is admitted within the limit. Paused
connections were also always resumed in the same order, and now take turns.

Among 400 seeds that were forced to have a hot slot, unequal nodes and the 4 s rule, a put of the other slot timed out in two more ways:

| Fault | Fix |
|---|---|
| With two voters, the hot slot was resent first after each refusal and refilled the follower. | The last quarter of the followers' limit is for slots that hold less than a quarter. |
| Every uncommitted put reserves an index entry. A new key waited for those reservations, but the overwrites that renewed them did not. | Clients' overwrites wait too, unless the index is full anyway. |

## What it does not cover

- A pending voter's excess is outside its memory budget. It is bounded by the tails of its leaders, each below U + E of that leader's
  partition, and lasts until the activation. The budget also still counts 2U + E per partition, although a partition can now
  reach the followers' limit plus U / 4 + 2E: taking the difference from the index would keep a full node from restarting after an upgrade.
- Uncommitted entries also reserve index entries and log space. The argument assumes that these are not exhausted.
- A slot that has lost its quorum keeps its tail, which counts against the other slots of its partitions.

## Credits

The 20 ms pause described above stopped a whole connection, with the commits that would have freed the memory and the acknowledgements of the
other direction. It needed four functions to avoid starvation. Credits have replaced it.

| What a credit limits | Verdict |
|---|---|
| Unacknowledged bytes | Not built. The slowest voter would throttle its leaders before it trails far enough to be suspended. |
| **Bytes whose commit has not been sent** | Chosen. Either voter's acknowledgement returns the credit, the leader counts it alone, and a lost message loses none. |

A follower grants each stream an equal part of the difference between its two limits. A stream without uncommitted entries may always send
one, and an entry leaves the count without needing credit anywhere, so the argument above still holds. The follower's limit stays, because
many streams with one large entry each can exceed it, and leaders of release 0.2.0 know no credits. At that limit, a follower now applies the
commits that it knows and then refuses. The link window also stays: it bounds what waits for a slow disk.

Closed-loop uniform updates on an 8-vCPU virtual machine, in k/s; medians (ranges) of three or four alternating runs, without a wrong answer:

| Cluster | Values | Pause | Pause and credits | Credits alone |
|---|---|---|---|---|
| Two nodes of 2 GiB and one of 96 MiB | 512 B | 156 (152-172) | 173 (164-176) | 181 (156-200) |
| | 32 KB | 11.2 (10.7-11.8) | 13.8 (12.7-14.3) | 11.5 (11.4-13.7) |
| | 750 KB | 0.20 (0.20-0.23) | 0.22 (0.20-0.22) | 0.22 (0.20-0.27) |
| Eight nodes of 128 MiB | 512 B | 206 (194-212) | 208 (188-228) | 198 (180-198) |
| | 32 KB | 10.8 (9.2-11.6) | 10.9 (9.3-12.4) | 10.3 (8.9-12.1) |
| | 750 KB | 0.37 (0.35-0.37) | 0.35 (0.34-0.36) | 0.36 (0.35-0.36) |

The ranges of the first and the last column overlap in every row, so the reason for credits alone is the simpler rule. I had expected
refusals to make it much slower with large values on many nodes. The frontend's window of 1 MiB per core probably keeps them rare.

## The resulting rules in 0.4.0

Uncommitted entries stay in memory, so each partition limits them (`AdmissionControl`). The limit depends on the
entry's origin, so that nodes that follow each other cannot deadlock. The base limit is 1/64 of the partition's memory,
from 256 KiB to 16 MiB, and at most 1/32 of its disk.

| Origin | Admitted |
|---|---|
| A client | While all uncommitted entries take less than the base limit, or those of the slots that the node leads take less than a quarter of it |
| The slot's leader | Up to at least twice the base limit, which clients' writes alone cannot reach. Its last quarter is reserved for slots that hold less than a quarter. |
| The leader of a pending configuration in which the node votes | Always, because nothing commits until the node holds the whole log |

A follower divides the difference between its two limits, or the room on its disk or in its index if that is less, among its streams. It states each stream's *credit* in its
acknowledgements. A leader holds its writers while a voter's stream has that many bytes of uncommitted entries, unless the
voter has stopped acknowledging. Any stream may have one entry of any size. A follower refuses an entry that still does not
fit, and the leader sends it again. If every other voter keeps refusing it for lack of space, the leader hands the slot over,
and its successor discards the entry.

Writers also wait while a voter lacks an entry that the other two had 300 ms ago, provided that it is still making
progress. Saturating writes therefore run at the speed of the slowest voter. One that lags by a second in spite of that is suspended.
