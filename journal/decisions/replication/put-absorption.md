# Entry types, and absorbing the puts of a hot key

## Entry types

A failed condition was logged as the delete of a key of another slot, under the request's nonce times a constant. A retry took up to
four searches, one for each outcome. An entry now has a type, which takes two spare bits in frames and messages and one spare byte in
the request table, and one search returns it. An entry without mutations counts against the memory limit unless it starts an epoch.

Release 0.2.0 would take a typed entry for a success. Translating entries for each follower was considered, but logs would then differ
between replicas. The leader instead writes the old encoding while any node runs 0.2.0, and every search matches both.

## Absorption

The native client already merges the puts of one key within a batch. Concurrent batches still logged a hot key once each, on three disks.
Let put A be followed by put B of the same key.

| Option | Result |
|---|---|
| B in full, then A's request ID as a no-op | Not built. A failover can keep B and discard the no-op. The retry of A then wins, against the order of their connection. |
| A's no-op, then B | Not built. A failover can keep only the no-op. The retry of A is then acknowledged without any effect. |
| The same, but the no-op counts only if B follows it | Not built. Commits, copies and recovery can each end between the two. |
| **One entry with B's value and both request IDs** | Chosen. Nothing can separate them, so there is no new failure rule. An absorbed put takes 16 bytes. |

Only neighbours in a slot's order are merged, since a reader could otherwise see a later write of another key first. Retries, first
attempts that may follow their own retry, and conditional writes are never absorbed, because each needs a decision of its own.

Staging every put until the next send would delay the disk write of cold keys. Only a put whose key is in flight waits, and only until
the core next sends. The first version compared keys with the slot's previous write, a cache miss of 0.14 us per update in the main job's
profile. A 2 KiB table of key hashes lowered that to 0.09 us.

Three nodes of one core on an 8-vCPU virtual machine with 29 s of steal time; medians (ranges) of three alternating runs, without a wrong answer:

| Workload | Busy us per update, before | After | Log bytes per update, before | After |
|---|---|---|---|---|
| One key, 256 single puts in flight | 9.4 (9.0-9.6), at 156 k/s | 5.1 (4.6-5.1), at 235 k/s | 1,833 | 128 |
| The main job at 0.5 M lookups/s per core | 10.1 (8.5-10.6) | 10.4 (8.7-12.1) | 1,609 | 1,558 |
| Its updates alone, closed loop | 10.3 (9.7-10.4) | 9.6 (9.6-10.7) | 1,598 | 1,578 |
| The same, uniform keys | 11.9 (10.1-12.2) | 12.4 (10.4-12.5) | 1,863 | 1,866 |
| Half of each batch of 100 on one key | 4.7 (4.4-4.9) | 5.0 (4.9-5.4) | 844 | 820 |

The guess of 9% fewer bytes in the main job was wrong. The gain is 3%, and none in CPU time, because the client's merging has already
taken 14%. Absorption pays when many clients write one key.

## Tests

The simulator catches an absorbed conditional put, an early acknowledgement and a failure that is logged as a write, each within 20 seeds.
It did not catch forgotten absorbed IDs in 1,000 seeds: nobody has read an absorbed value, so applying its retry is linearizable.
That breaks only the order within a connection, which `put_absorption_test.cc` checks.

## The resulting rules in 0.4.0

The puts of one key in a block share one entry, which has the last value and the request IDs of all. Outside a commit window, if the key already has a put
in flight, they wait for those that the core's current tasks bring. The entry *absorbs* the earlier
puts: they are committed, discarded and deduplicated together with the last one. Only first attempts without a condition
are absorbed, and only if no other write of the slot lies between them, so the order within a slot is unchanged.
Updates of a row share an entry in the same way. They are applied in order, and one that fails ends the entry.
