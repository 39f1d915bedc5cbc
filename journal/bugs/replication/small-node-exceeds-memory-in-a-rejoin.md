# A small node exceeds its memory while a peer rejoins

This bug is fixed from 128 MiB on, and open for smaller nodes.

**Found by** a model tester, under load.

**Symptom.** A node of 96 MiB with 3,400 connections and values of 100 kB to 1 MiB peaked at 98 to 101 MiB after three rejoins of a peer.

**Cause.** `mallinfo2()` at each new peak showed three parts on top of the 83 MiB after loading. The heap in use grows by about 8 MiB, of which
the connections take half. The values in flight take up to 6 MiB. Each rejoin also leaves free chunks between long-lived blocks in the
cores' arenas, which grow from 3 to 8 MiB and stay resident. No budget covers those, and the lender trims them only every 30 s.

**Failed attempts.** The machine was overloaded, and each figure is one run.

| Attempt | Peaks in MiB |
|---|---|
| Unchanged | 100.5, 97.9, 98.4 |
| `malloc_trim()` after each MiB of growth within 10 MiB of the limit, polled every 4 ms | 98.0, 95.8, 94.1 |
| `M_MMAP_THRESHOLD` of 64 KiB instead of 256 | 95.5, 98.5 |
| Both | 94.9, 94.9 |

A large value reuses a trimmed chunk at once, so trimming gains only about 3 MiB. Both together leave 1 MiB, but map and unmap every larger
buffer, and block allocations many times per second. Neither was kept. A real margin has to come from the index's share, which would keep a
full node of this size from loading its data after an upgrade.

## A margin from the index

The repair of corrupt footers exceeded the limit too, mostly with slot maps of thousands of ranges. Both excesses hardly depend on the node's size, and from 256 MiB on the idle reserves cover them.

**Fix.** After recovery, the index gives up 24 MiB less 1/16 of `memory`, in the way that it already did for TLS. Existing data therefore always loads. It gives at most a third
of what it has above 6 MiB, which was meant to let the node hold as many keys as with release 0.2.0, whose entries were larger.

That holds only for plain keys on small disks, as an independent model tester of this change showed. With expiry times, 96 MiB hold 669,221 keys instead of 722,925, and
128 MiB 1.3% fewer. All data still opens, but a cluster that was 94% full refused new keys after its upgrade. Taking a sixth would avoid that and give up half of the margin.
The margin stays, since a cgroup kills a node that exceeds its limit, and the changelog has the upgrade step.

Peaks in MiB, of the highest of three nodes, on a loaded machine:

| `memory` | Rejoin before (1 run) | Rejoin after | Footers before (1 run) | Footers after |
|---|---|---|---|---|
| 64 | 72.4 | 70.4 (1 run, with a larger margin than the final one) | 68.0 | 65.1 (the same) |
| 96 | 100.0 | 88.6 to 98.7; above 96 in 2 of 12 runs | 101.5 | 87.6, 91.8 |
| 128 | 133.1 | 111.2 to 119.1 in 20 runs | 128.6 | At most 122.4 in 12 runs, with a margin of 11 MiB instead of 16 |
| 192 | 190.5 | 178.7, 182.0 | 193.6 | 183.7 (1 run, with 6 MiB instead of 12) |

A first margin of 11 MiB at 128 MiB still gave 129.1 once. At the peak, `mallinfo2()` showed 16 to 24 MiB of mapped blocks against 12 when idle, so much of the variation is large
values in flight. An `M_MMAP_THRESHOLD` of 64 or 32 KiB on top of the margin gave at most 93.2 and 92.1 MiB at 96 MiB, in five runs each. That is too close to call
fixed, and maps every transfer buffer anew, so it was not kept.

**Cost.** Nodes below 384 MiB have a smaller cache and hold fewer keys. With values of 24 bytes:

| `memory`, cores | Release 0.2.0 | Before | After |
|---|---|---|---|
| 64 MiB, 1 | 603,000 | 818,000 | 645,000 |
| 64 MiB, 2 | 280,000 | 356,000 | 312,000 |
| 96 MiB, 2 | 1,186,000 | 1,705,000 | 1,226,000 |

The 100,000 rows of `test_warm_cache.py` no longer fit in 128 MiB, so its nodes have 148 MiB, which gives about the cache that they had.

**What remains.** Below about 128 MiB the index cannot spare the whole margin. The index of a 64 MiB node with two cores is about as large as the excess.

**Tests.** `test_small_node_stays_within_memory_while_its_footers_are_repaired`, and `test_small_node_stays_within_memory_while_a_peer_rejoins`, whose case of 96 MiB is expected to fail.

**Rejected later.** An idle node of 64 MiB has 13 MiB of clean pages of the program and its libraries. Unmapping those that only the start uses would lower the resident size by a few MiB. It frees nothing that a cgroup cannot reclaim already, so it would only change what the tests measure.
