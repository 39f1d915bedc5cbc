# A small node exceeds its memory while a peer rejoins

This bug is open.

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

**Test.** `test_small_node_stays_within_memory_while_a_peer_rejoins`, which is expected to fail.
