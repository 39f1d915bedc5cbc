# Upgrades are a full stop and start

## Problem

Running beside older programs took about 760 lines, and a model's review attributed nine bugs to them. Two were open and expired keys early.
The cause of one was never found.

## Decision

Nodes and native clients of different releases refuse each other. The alternative, a fourth feature level, would have needed a fallback for each
mechanism that 0.4.0 replaces. The cost is the downtime of one cold start. Restarts within a release still need none.

The programs of 0.3.0 were run against the new ones:

| Case | Result |
|---|---|
| Old client, new node | `the node speaks protocol version 2, not 1` |
| New client, old node | `the node speaks protocol version 1, not 2` |
| Old and new node | Both log `the peer protocol version is ..., expected ...`. The two old nodes kept serving, but could read no later map. |
| Old node with an empty directory | `slot map has format version 3; this build reads 1 and 2` |
| Old node on a migrated directory | `storage.layout has storage format version 4; this build reads versions up to 3` |

## One migration

`MigrateDirectory()` runs before the store opens, with blocking I/O. Recovery no longer parses old manifests, and the node no longer loads a
map before it recovers. `DirectoryMigrationTest` cuts the power at each write.

| First plan | Why it was dropped |
|---|---|
| Write the stored map's cluster ID to `identity.json` | A misplaced `slot_maps` would bind the directory to the wrong cluster for good. The registration stores the ID, as before. |
| Raise the version of `identity.json` | Its fields are unchanged, and a full file system can refuse the write. |
| Discard the recovered request IDs, since 0.2.0 logged failures under derived nonces | Such a failure had no effect, and no earlier attempt survives the stop. A retry may be evaluated again. |

`RepairTimestamp()`, SHA-256 key digests and unaligned segments remain, because removing them means rewriting segments.
`write_pacing`, `Status::kUnsupported` and `UnsupportedError` remain because the documents of 0.3.0 name them.
