# Moving slots without disturbing reads

## Problem

The target is a read p99 within 1.5x of the undisturbed one while 1% of the slots move, and while a
rebalance fills a new node. A batch of 100 keys meets a held slot whenever 1% of the slots are held,
so what counts is the total time during which any slot holds reads.

All figures are from the main job at 150 k lookups/s on three 2-core nodes and a new fourth one, which
share one disk with other work. There are 600,000 keys unless stated. The move's window is 1 s. Most
variants ran once, so differences below 2x mean little.

## Steps

Each row includes the ones above it. Latencies are the p99 of a read batch, in ms.

| Step | Undisturbed | Move | Rebalance | Its duration |
|---|---|---|---|---|
| Baseline | 0.32 | 3.8 | 3,607 | 11.4 s |
| Reads during a change of followers; warm-up; one leader change; paced senders (1 M keys) | 0.34 | 0.81 | 91 | 19.6 s |
| Copies from the cache, in batches of 16 KiB | 0.39 | 0.57 | 520 | 7.8 s |
| Lease handover; paced receivers | 0.32 | 0.51 | 1,258 | 11.2 s |
| Paced catch-up; an empty learner gets a copy; run 1 | 0.36 | 0.49 | 0.41 | 6.1 s |
| Run 2 | 0.32 | 0.41 | 0.39 | 7.0 s |
| Run 3 | 0.42 | 0.29 | 1.25 | 6.9 s |
| Run 4 | 0.34 | 0.42 | 0.42 | 6.2 s |
| The same without the warm-up | 0.31 | 0.84 | 1.03 | 6.8 s |

The lease handover lowered the move's slowest read from 12.4 ms to 1.1 ms. In runs 1 to 4 the
slowest read of a rebalance took 3.3 to 8.3 ms, and the slowest write 23 to 30 ms. The cause of run 3's
p99 is unknown: it held 13 reads and missed the cache on none, and its undisturbed p99.9 was 1.4 ms.

## The wrong guess

I took the copies for the cause of the stalls, and paced their senders and then their receivers. The
rebalance got no better. Sampling the device showed 256 requests in flight at only 130 MB/s, and a group
commit every 30 ms or more. No copy was running: after a fresh load the retained log still reached back
to the first entry, so the new node replayed it, with one random read per entry. The I/O scheduler
paces background reads only while lookups go to flash, and here none did.

A learner's catch-up is now paced at 8,000 entries per second and core, and a learner with an empty log
gets a copy. Voters, and the copies that a slot waits for, are not paced. The rates are constants that
were tried at one value only. What the pacing of copies gains by itself was not measured.

## Where a transfer's time goes

| Step, for 164 slots | Idle disk | Saturated disk |
|---|---|---|
| Each node syncs the pending map | 3 ms | 20-55 ms |
| Seal, first entry of the epoch, report | 3 ms | 50 ms or more |
| etcd commits the activation | 5 ms | 10-21 ms |
| Each node syncs the active map | 2.5 ms | 20-55 ms |

Reads were held from the end of the first step to the end of the last: 12 ms for 164 slots and 23 ms
for 2,048. The syncs cannot go, because the nodes' maps are what restores a lost etcd. So the reads
were taken out of the hold instead of shortening it.

## Reads while the leader stays

Only the leader commits, so its contents stay current until another leader is activated. That one
seals either the active configuration or, if it was activated meanwhile, the pending one, and awaits
the support of that configuration's voters. A supporter must be a voter of both. The leader must also
lead the active configuration: one that skipped map versions may have missed another leader's epoch.

## Reads while the leader changes

| Option | Verdict |
|---|---|
| The old leader reads until it sees the activation | Every later leader would have to await a node that its sealed configuration may not name. |
| The successor reads under the old leader's heartbeats | Needs both in both configurations, so three reconfigurations per migrated slot. |
| The old leader freezes its lease and passes it on in the seal reply | Chosen. It is bounded in time, and needs no common voter. |

`lease_handover.h` has the argument. The cost is that an abandoned transfer delays the next leader by up
to 400 ms, and 128 KiB of expiry times per node. It needs clocks, so `read_mode = "confirm"` still holds.

## Warm-up

| Option | Verdict |
|---|---|
| Followers cache their writes | Costs CPU for each write on all replicas, and caches what is written, not what is read. |
| The leader sends hot keys, and the successor reads its own flash | One random read per value. |
| The leader sends its cached values | Chosen. No flash read on either side. |

The successor accepts values only at the leader's exact commit position. Keys above 16 bytes are not
warmed, since memory holds only a digest that differs between nodes.

| 128 MiB per node, 345 MB of rows; one run each | Undisturbed | Move | Rebalance | Misses on the new node |
|---|---|---|---|---|
| With the warm-up | 1.8 | 1.9 | 2.4 | 17,338 |
| Without | 1.1 | 2.6 | 62 | 28,578 |

## Fewer leader changes, fewer ranges

A leaving leader used to be replaced by a follower, which then handed over to the new node. A ready
successor now replaces it in one step. Transfers go in rounds of up to 2,048 slots, one per second.

When a range is not ready as a whole after 2 s, only its ready prefix changes. Other ready slots wait
for 8 s. A move and a rebalance took under 40 map versions in run 2, against 330 in the baseline.

## What remains

A node was stopped gracefully under load and started again after 1 s, three times. Twice it was healthy
2.5 to 2.7 s after the start, and led its share after 3.7 to 4.0 s. The third time these took 10.1 and
11.1 s, of which 4.4 s passed before the process listened. Read p99 over the stop and the return was 2.0
to 2.9 ms: the nodes that take over from a stopping or failed leader are not warmed up.

Some tasks still take 0.6 to 3 ms of
wall time; their causes were not profiled.

## A learner that falls behind its own catch-up

[catch-up.md](catch-up.md) has the design that replaced the fixed rates of this page.

Two runs of `client_long_run.py` did not get a restarted node's slots back to three voters within 120 s. My first attempt
to reproduce that failed: after 1.5 or 5 s of downtime, also with the disk limited to 5,000 operations per second, a
rejoin took 5 s at most. The second failure was still running, and `INFO` showed the cause. One leader had 5,952
learners that lacked 1.1 million entries, 185 per slot, and that lag grew by about 7,000 per second. The slots had about one
key each. The leader took 10,000 writes per second, more than its paced reads of the log replayed, and the log was retained, so no copy began.

| Option | Verdict |
|---|---|
| A faster pace | Moves the threshold, and brings back the stalls above. |
| A copy once the lag grows | Needs a history per learner. |
| A copy whenever the lag exceeds the slot's key count by 8 | One rejoin still had 11 slots left after 120 s. Probably their lag passed the limit again during each installation. |
| The same, once per epoch (chosen) | A copy reads each key at most once. The log then has only the writes since the copy. |

Seconds until a restarted node was a voter of all its slots. The variants ran on different 8-vCPU machines, whose speeds
differ by up to a factor of two.

| Load | Before | Unlimited copies | Chosen |
|---|---|---|---|
| The Python load, one leader of all slots | 96 rejoins: one 84.5, the others 6.6 at most | 13 rejoins: one over 120, the others 2.4 at most | 144 rejoins: 4.9 at most |
| 16,000 keys, 60 k updates/s; 6 rejoins | 11.3 to 12.8 | 4.4 to 5.4 | 5.0 to 8.5 |
| The same, 100 k updates/s | 7.2 to 11.1 | 4.5 to 6.0 | 8.8 to 12.8 |

So the rule gains nothing in the last row, and the failure is too rare for these counts to prove that it is gone. No load
reproduced it at will. Slots with many keys still replay the log, and can fall behind until it is no longer retained. Why the
replay was so far below its pace of 8,000 entries per second and core is not explained.

## A handover that holds no read

A rolling restart still showed 10 to 45 ms at each handover, and `held_reads` rose only on the successor. The first redirect made a client fetch a routing table,
which named the successor for all 2,048 slots while that had sealed only a few. A redirected read could also overtake the seal reply, which queues with commits.

| Option | Verdict |
|---|---|
| Batches of 64 slots | Rejected on paper. The waits get shorter and more frequent, and include the skew between the nodes' map syncs. |
| The successor redirects back until it reads | Rejected. One that lacks the map answers with an old version, which the client ignores. |
| The old leader reads until the first entry of the new epoch arrives | Rejected. A stopping or migrating leader is no voter of that epoch. |
| **Tables name the old leader until the activation, and it shares its lease before it is sealed** | One more round trip for held writes. The first reply is no answer to the seal, so the safety argument is unchanged. |

Three smaller things had to follow. A client ignores a redirect that is no newer than its table, so this one carries the next map version; that also works for clients
of 0.2.0. A stopping node now has clients until its last activation, so it redirects them for another 200 ms. And the second redirect of a batch had a backoff of up to 1 ms.

I expected that to be enough. Spikes of 2 to 8 ms remained, with no held read. A `perf` trace showed the *control thread* on the serving CPU in nearly all of those that fell in a reconfiguration, for 1 to 6 ms at a time:
the serving thread wakes it, and the kernel keeps it there. It is now confined to the other CPUs. On a machine whose CPUs all serve, that delay remains.

Writes were held for 100 to 280 ms, because thousands of slots were promoted or handed over in one map. Those changes now begin for 512 slots every 25 ms. That costs five times as
many map versions, and a stop takes about 1 s instead of 0.3 s.

`rolling_restart` with three nodes of one core on 8 CPUs, 1.5 M keys and 500,000 lookups/s. Each row includes the ones above it; one run each, in ms.

| Step | Worst p99 of a second | p99.9 of the run | Slowest lookup | Slowest update | Map versions |
|---|---|---|---|---|---|
| Before | 4.5 | 7.3 | 43 | 159 | 123 |
| Shared lease, sequential replay and divided successors (`INFO` was sampled too) | Not recorded | 4.2 | 12 | 121 | 129 |
| The control thread on another CPU | 1.34 | 2.2 | 5.6 | 102 | 115 |
| Batches of 512 slots | 1.02 | 1.2 | 4.0 | 49 | 569 |

Five further runs alternated between the final build and the first, on a noisier host. None met the target of 1 ms in every second. In the two worse new runs, the p99 was already 1.4 and 2.0 ms before the first restart.
A trace of another run showed stalls of 4 ms from the guest kernel's `kdamond` and from the host, also without a restart.

| | Worst p99 of a second | Slowest lookup | Slowest update |
|---|---|---|---|
| Before | 10.5, 29.6 | 52, 50 | 164, 206 |
| Now | 2.2, 3.3, 4.0 | 9.9, 6.8, 13.9 | 76, 56, 71 |

The case `migration` on the same machine, in us. It misses its target of 1.25 times the undisturbed p99.

| | Undisturbed p99 | Move | Rebalance | Its slowest lookup | Its update p99, ms |
|---|---|---|---|---|---|
| Before, one run | 213 | 328 | 889 | 13,113 | 19 |
| Now | 230, 256, 377 | 344, 1,245, 303 | 680, 631, 504 | 3,819, 3,690, 4,018 | 27, 54, 20 |

A traced rebalance had about 180 transfer tasks above 100 us, 23 ms in all, about half of it in `RequestTable::Export`. Its two spikes coincided with stalls of the new node's virtual CPU. What raises the rest was not found.
A rebalance also transfers leaders between the old nodes before it moves slots to the new one, so one node led 8,028 slots for a moment.
