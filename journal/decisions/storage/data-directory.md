# Trusting a data directory only if it is whole

## Problem

A test removed `identity.json` from a stopped node. The node drew a new digest secret, recovered every key without a
warning and led again. Its footers held digests under the old secret, so an acknowledged long key read as absent, and a
deleted one came back on a node rebuilt from it. Reading the start-up code showed more of the same kind:

- A missing or corrupt `storage.layout` was replaced by a newly chosen geometry.
- A manifest's checksum covered only the geometry, which equal nodes share. Another node's partition file passed.
- Only `slot_maps` named the cluster. An operator who deleted it could join another cluster's data, whose log positions
  can equal the leader's.

## Options

| Question | Options | Choice |
|---|---|---|
| What binds the files | A new random ID; a hash of the digest secret | The hash. Every released directory already has a secret, so an interrupted upgrade computes the same ID again. |
| Where a partition stores it | A manifest field; the seed of the manifest's checksum | The seed, plus the partition index. The layout of the manifest stays, and a foreign file takes the tested path of a damaged one. The price is a message that cannot tell foreign from corrupt. |
| A lost small file | Set all partitions aside; refuse | Refuse. One mistake in a script can hit all three replicas, and putting the file back then loses nothing. |
| The cluster ID | Refuse any directory with data and no map; store the ID in the identity | The identity. Otherwise a corrupt sector in `slot_maps` could need an operator. |
| Old manifests after the upgrade | Always accept them; accept them while a flag is set | The flag, which costs a second write of the layout. Without it, any old foreign file would pass forever. Raising the version only after recovery would save that write, but release 0.2.0 would then take a half-upgraded directory for damaged. |

Released manifests carry nothing that identifies their node. The upgrade therefore reads one record with a long key per
segment and compares its digest with the footer. A file without such keys does not depend on the secret. From a node of
the same cluster it is a valid replica; from another cluster it goes undetected. Distrusting all old files would close
that gap, but lose the data of a cluster that is upgraded while stopped.

## Full file systems

`slot_maps` was sparse. When a rejoin grew the map past 4 KiB on three full file systems, no node could store it, and
all gets stopped. The file is now allocated at start-up. Its 4 MiB count against `disk`, except where the partition
files of an existing directory already have them. The probe of the sector size created a file at every start, and now
opens an existing one. The two writes that end an upgrade are skipped on `ENOSPC` and repeated at the next start.

## An index that does not fit

Replay can hold more keys than the final state, so an overflow used to evict half of the key space for another round.
When the final keys did not fit, that went on until one rank was left, reading all footers each time.

- A key count in the manifest is stale by the unsealed log and by dropped slots, and released files lack it.
- An estimate from a sample could refuse a node that fits, which is worse than a slow failure.
- Chosen: the first round skips what does not fit and tracks a bounded set of the skipped keys. At its end, all keys in
  the index and in that set are live. If they do not fit together, no order helps. A node that does fit pays one more round.

With 1.45 M keys and `memory` lowered from 96 to 80 MiB, the exit took 15.4 s before and 1.4 s after. A normal recovery
took 0.9 and 1.2 s. This is one run each at a load average near 60, and the new build had `-O1`. If late deletes free more
room than the tracked keys need, and the rest still does not fit, the failure takes the rounds as before.

## A foreign file without long keys: an attempt that was not kept

A file that another cluster of 0.2.0 wrote was put into a stopped directory before its upgrade. The node led again and returned the other cluster's values. That
needs log positions like those of the own cluster: a first file, one write behind in every slot, was healed by the replay, and a conflicting position causes a copy.

No check within the directory can find it. A file of format 1 or 2 depends only on the geometry, the log and a salt from `getentropy()`. Had the node's own cluster
received those writes, it could have written the same bytes, and that file must open. Only the peers can tell, so the attempt treated each recovered slot as
diverged until a copy had replaced it.

| Variant | One node upgraded beside running peers | All nodes upgraded while stopped |
|---|---|---|
| Every such replica needs a copy | Not run; the same as below | No source remains. An intact cluster had all 16,384 slots unavailable. |
| Only one that joins as a learner | Right answers | Wrong answers, as before |

The second variant was not kept. It makes every rolling upgrade of short keys copy each node's whole data, with two voters meanwhile: about 20 minutes for each of the brief's 200
nodes, by the rate limit. An upgrade would also need the free space for those copies, and a mark that survives a restart. In return it covers half of an operator's mistake that
0.2.0 itself does not detect. A complete fix needs the replicas to compare their contents before a stopped cluster chooses a log, which is what `cluster verify` does afterwards.

**Test.** `test_foreign_file_without_long_keys_is_not_served_after_the_upgrade` is expected to fail.

## A foreign file whose epochs contradict the stored map

That attempt looked only at a twin: a cluster with the same history of epochs. Files of 0.2.0 clusters with other histories were then tried, in stopped upgrades.

| The foreign file's epochs | Result |
|---|---|
| Lower | Its positions conflict with the leader's log, and copies replace it. No wrong answer in three runs. |
| Higher | Half of the slots stayed unavailable, with no message about the cause, in both runs. |

**Fix.** The directory has evidence against such a file. All releases store a map before they use one of its epochs, so no log can have an epoch above
the stored map's version. If that map names the node's last process as a voter of a slot without a pending configuration, the log's last epoch must be the active one. The first start
loads the map before recovery, and refuses a file without a verified long key if most of its slots break these rules. It does so before the manifest is rewritten, so the next start refuses it too.

It refuses instead of setting the file aside, because the map could be the foreign file, and that mistake could hit all three replicas. It takes a majority, because single slots
can differ after a lost write, which replication repairs.

**Cost.** One more read of `slot_maps` at the upgrade. A directory that was copied file by file during a failover, or whose newest map is corrupt, can be refused where 0.2.0 caught up.

**What remains** is a twin's file, as from two new clusters that were created alike and never had a failover. These ideas were examined and have no sound form:

| Idea | Why not |
|---|---|
| Compare with the sibling partitions | They share nothing but epochs. RESP writes have no request ID, and salts are independent. |
| Compare contents before a log is chosen | Only replicas at one position are comparable. An own replica is often some entries ahead or behind, as a foreign one is, and a replica cannot reconstruct its earlier contents. |
| Compare after the activation | By then the longer log has been adopted. If it is the foreign one, it has been replayed or copied to the others. |
| Trust a file if some sampled values equal a peer's | A staging cluster has equal values, and a hot table of the own cluster may have none. |

**Tests.** `test_foreign_file_with_other_epochs_is_refused_at_the_upgrade` and `StoredEpochsTest`. Clusters of 0.1.0 and 0.2.0 were also killed at random moments of failovers, handovers,
rejoins and moves, and then upgraded: none of 40 was refused.
