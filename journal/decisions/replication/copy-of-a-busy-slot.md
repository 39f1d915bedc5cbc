# Moving a large, busy slot

The choice below was built for 0.4.0 and not merged. [A simpler form](../../bugs/replication/busy-slot-move-delays-updates.md) is in 0.5.0.

## Problem

In 0.3.0, a slot of 1.2 M cold keys moved at 7 MiB/s, and its 20,000 updates/s waited up to 11 s. Writers got one entry per copied key, and only 13,000 keys were copied per second.

## Wrong guess

A step of a copy reads about 28 records, so I took the queue depth for the limit. Eight times larger steps changed nothing. The limit is the [I/O scheduler](../storage/io-scheduler.md): beside lookups
on flash, an ordinary copy is paced down to 8,000 reads/s. An urgent one gets 49,000. A copy was meant to be urgent while it holds writers, but each step raises their limit just before
the next one checks it.

## Options

Three nodes of 192 MiB hold 664 MiB in one slot, under 60,000 lookups/s and 20,000 updates/s, and one is drained to a fourth. All share one disk. Each row is one run of 40 s; the first was on a busy 32-vCPU VM and the others on an idle one.

| Option | Copy, MiB/s | Slowest update, s | Verdict |
|---|---|---|---|
| Unchanged | 8.6 | 8.84, and 1,415 batches dropped | |
| Eight entries per copied key | 8.0 | 0.04 | Chosen |
| That, and steps of 128 instead of 16 KiB | 8.1 | 0.08 | No gain |
| That, and always urgent | 33 | 0.02 | Chosen for busy slots only |
| Random reads at the configured 128 MiB/s | | | That is 230,000 reads/s, twice the device's limit. |
| Log order | | | Not built. In the fleet a slot is 1/30 of its partition, so one pass would have to serve all moving slots. |

The lookups' p99 was 1 to 3 ms in every second of the idle runs, before and during the move.

## Choice

- Overwrites are forwarded and do not lengthen the scan. The larger grant holds while the slot has three voters and has gained no more keys than were copied. It stays finite, because forwarded
  writes [can starve a slow receiver](catch-up.md).
- A copy is urgent while its forwarded writes exceed a quarter of its scanned bytes, plus one link window. At 8 MiB/s this copy forwards more than it scans, so its pace saves no I/O.
  Other copies still yield to lookups.

**The configured 128 MiB/s is missed** for one cold slot: 33 MiB/s is 60,000 keys/s, which is the urgent floor of reads plus the cached keys.

Both rules together had one run, at a load average of 140: 15 MiB/s, a slowest update of 0.19 s against a target of 0.1, and no dropped batch.
