# Expiry

## Problem

Keys need a time to live, and an expired key must not return when a leader with a slower clock takes over.
Keys without one must cost what they did: the index entry had one spare bit.

## Where the time is kept

Only the last option was built; the others were compared on paper.

| Option | Why not |
|---|---|
| A flag in the entry, the time only in the record | `TTL`, `EXISTS` and `SET NX` would read flash, and finding expired keys would read every expiring record again and again. |
| A hint per leaf, in its 16 spare bits | One due key makes its 28 neighbours suspects, each a flash read. |
| A wider entry | Every key pays a third more. |
| The time in the spare bits of a footer entry | There are 36, and milliseconds need at least 42. |
| **A second table per slot, and a second footer entry** | Chosen. It reuses the trie, its allocator and its version check, and recovery reads no record. |

I first raised the allocator's margin for the additional tables unconditionally. A memory test failed: keys without
expiry paid for it. The margin now rises with the first expiring put. The second tables' roots take 128 KiB per node.

`BenchmarkLookUp` with 3 M cached keys without expiry, alternately, on a busy machine: 143, 135 and 133 ns per key
before the change to the index, and 138, 136 and 155 ns after it. The runs overlap; they cannot show a few percent.

## Reads

A read that meets an expired key is held until the leader's delete commits. Answering at once is wrong: the simulator
sees the key return within 25 seeds (`expire_without_delete`, `scan_hides_expired_key`). A read compares with the time
of its first attempt. With the current time, a stream of puts that live for 1 ms could hold it for ever.

## Reclamation

100,000 keys of one slot with 512-byte values expire at the same instant. Three nodes of 2 cores share one disk;
`valkey-benchmark` reads with 16 connections and pipelines of 64. One run each, on a shared machine.

| 17-byte keys | Pipelined `GET`s per second | Seconds until all are gone unread |
|---|---|---|
| Valkey 9.1, `appendfsync always`, no replica | 243,000 | 0.63 |
| First version | 33,000 | 3.65 |
| A held pipeline requests all its deletes at once; the sweeper's pause overlaps its reads | 106,000 | 2.43 |
| And a step reads up to 256 KiB of records instead of 16 KiB | 83,000 | 1.98 |
| For comparison, 16-byte keys before the last change | 279,000 | 0.62 |

The index has only the digest of a key above 16 bytes, and digests differ between nodes, so its delete needs a flash
read. A core thus reclaims about 50,000 such keys per second, fewer than it can write at full speed.

## Changing only the time

`EXPIRE`, `GETEX` and `PERSIST` write the value again. That is the largest remaining gap to Valkey: see
[conditional-writes.md](../replication/conditional-writes.md). A record with only a time would have to survive cleaning until the
put's own segment has been rewritten, like a tombstone, and a footer entry has no room for both a time and an origin.
It was not built: the rows that this store is for have 512 bytes.

## Upgrades

Release 0.1.0 takes a record with the flag for damage and sets the whole partition aside. So a leader refuses expiry
times until every node's registration shows the new level, and a node raises its layout version before it stores the
first one, which makes that release refuse to start. Raising it at the upgrade would prevent a rollback for everybody.
The level is inside the registration token, because that release rejects a map with any new field.
