# Foreign partition files at an upgrade

## Problem

A partition file of format 1 or 2 does not name its cluster. Release 0.3.0 sampled the digests of long keys, and let the slots
vote on whether their epochs fit the stored map. Two new clusters have the same epochs, so a file with only short keys passed
both checks. `test_foreign_file_without_long_keys_is_not_served_after_the_upgrade` read its values.

## Options

| Option | Result |
|---|---|
| Compare the digests of the committed contents | A cluster that is killed under writes has three different commit positions, and would need an operator. |
| Compute the digests during the seal | The seal would last as long as a read of the whole disk, and learners take no part in it. |
| Store a verified flag for each slot | It needs a new file, which a full file system refuses, or a flag in every mark of the log. |
| Compute a digest for each position from the commit to the end of the log, before the node registers | Chosen. |

Only the last was built. The layout file stores the map's version as `max_unbound_epoch`. A log that ends in a later epoch was
continued by a verified leader, so no other state is stored. A file that has a later epoch before the first registration is refused,
since it would pass for verified.

## Why a healthy cluster needs no operator

Let H be the highest log. A commit is durable on two voters, so another voter X holds H's commit position. H holds X's, because it is
the highest. Both therefore have a digest at the higher of the two commit positions. A request carries the sender's committed digest,
and the reply carries the receiver's, so one exchange checks both cases.

A replica that lags further cannot be compared at one position, and takes a copy. Nodes that get SIGTERM one after the other lag only
by the first entries of new epochs. A lagging replica is therefore also verified if its digest equals one at a later position. That
must not verify the other side: a foreign empty slot equals the beginning of every log.

## Why two equal replicas do not outvote a longer log

The longer log may hold a commit whose second disk has been restored from an old copy. That disk then equals a voter that lagged.
`CommitThatTwoEqualReplicasLackAwaitsAForcedRecovery` has this case, and catches the planted bug `skip_highest_unverified_log`.
`verify_by_position` is the planted bug for the digests themselves.

## What cannot be closed

- Two nodes that have the files of two nodes of another cluster, without long keys, have exactly the bytes of two healthy replicas.
- A foreign slot can equal this cluster's at one position, as two empty slots do, and have uncommitted entries after it. A healthy
  voter has the same bytes if it was killed before it learned of a commit. Dropping such entries would lose an acknowledged write whose
  other disk is lost.

## Costs

The first start from format 1 or 2 reads every record once. That was not measured on a large directory. A node of the archive of 0.2.0, with 876
keys in 16,384 slots, recovers in about 0.1 s. The process keeps 24 bytes for each position, plus a map entry for each slot. Format 3 pays nothing.

A file of another node of the same cluster is not set aside. If the scan finds a key that the index lacks, all of its slots take copies.

## Proof that two foreign files cannot be detected

In releases 0.1.0 and 0.2.0, only the digests of long keys in a partition file depend on `identity.json`. The salt is drawn at random, and is stored nowhere else. The stored map and etcd have
epochs, which two clusters share if they had the same faults, and no position or checksum of a log. So a file without long keys is a possible file of every cluster with those epochs.

Let cluster X and cluster Y have equal epochs, and let nodes 1 and 2 of X get Y's files. Compare that with a cluster that has X's identities and maps, and got Y's writes without any mistake.

| Node 0 of X | The same bytes and messages occur if | The nodes must then |
|---|---|---|
| has Y's file too | nothing has failed | serve Y's values |
| is down, or has an empty disk | one machine has failed | serve Y's values, or an acknowledged write does not survive one failure |
| has shorter logs | it was down while the later writes replaced or deleted its keys | serve Y's values, for the same reason |
| has other contents at an equal position | its own file is the foreign one | rebuild it from its peers, as [the formats](../../../docs/formats.md#missing-and-foreign-files) promise |

An algorithm sees only those bytes and messages, so one that is right on the right-hand side is wrong on the left. Only the last row leaves a choice: every upgrade could wait for all
three replicas, and stop at a contradiction. That was not built. It makes one foreign file, and one node that is down, an outage, and leaves the other three rows.

`test_two_foreign_files_without_long_keys_are_not_served_after_the_upgrade` is expected to fail. Files of later formats name their directory, so only this one upgrade is affected.

## A second reader of that proof

A model developer who had not written it compared each premise with the formats of 0.1.0 and 0.2.0. The proof had been taken to cover every foreign file on two nodes. It covers less:

| Case | Verdict |
|---|---|
| One file, copied to two nodes | **A gap.** Each file has a random salt from its creation, so two healthy replicas never have equal bytes. This was the case of the test. [Fixed](../../bugs/storage/two-foreign-files-verify-each-other.md). |
| Files with long keys in only some slots | **A gap.** One such key proves the whole file foreign, but only its own slot was refused. Fixed likewise. |
| Two files of different nodes, with only short keys | The first three rows hold. The manifests, batches, frames and records have no node, incarnation or cluster, and the salt is recorded nowhere else. Owners and times of files change with every copy. |
| A long key that is only in an unsealed segment | No evidence: recovery computes its digest anew. |
| The last row, in which node 0 contradicts both | A choice, as the proof says. Both sides have equal bytes, so refusing would stop every upgrade with one foreign file, which 0.4.0 promises to rebuild. It would also help only if node 0 answered before the others had verified each other. |
