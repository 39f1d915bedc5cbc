# Two keys with one index hash stopped scans, copies and leader transfers

**Found by** independent model testers of the input guards and of the backup tools. They built colliding keys without knowing the seed.
The slot could then not be repaired, moved, scanned or verified, or its scans repeated keys.

**Cause.** A cursor is a hash. A step that ended between equal hashes returned that hash, and the next step began with the same key.
The index has since got a hash that masks each key with a secret universal hash of its size and prefix, so the testers' keys no longer
collide. But 20 billion keys in 16,384 slots have a chance of about 1 in 500 that some replica has such a pair.

**Fix.** Both cursors, that of scans and that of the cached values for a new leader, take all keys of a hash in one step. The first of
them reserves the bytes of all, so a page never exceeds the memory that it was granted.

**What remains.** A leaf that is full of keys with one hash still aborts the node. That takes at least 120 keys, which cannot happen by
chance, and which only someone who knows the directory's secret can construct. The mixing rounds are no cipher, however, and scans reveal
their order. A check at admission was rejected on paper: it needs a lookup for every put, since one `MSET` can fill a leaf.

**Cost.** None.

**Test.** `PartitionTest.CursorsPassKeysWithEqualHashes` derives colliding keys from the secret.
The sweep of expired keys uses the cursor of scans, and `ExpirySweepPassesKeysWithEqualHashes` found no bug in it.
`IndexKeyDeathTest.LeafOfKeysWithOneHashAborts` shows what remains.

## A secret for each process

With the secret from `identity.json`, 61 keys aborted a small node, or 241 a large one. They were in its log by then, so every restart would abort too.

The hash is in no file: footers hold keys or their digests. Each process now draws its own secret for the hash. No file or backup reveals colliding keys, and
keys that collide in one process are ordinary keys in the next one and on the other replicas.

Refusing such a write was rejected again. Each replica has another hash, so a leader cannot refuse for its followers, and a follower that refuses a committed
entry never catches up. The check would also have to count the uncommitted keys of the slot, and recovery can hold a key long before its tombstone. Extending the trie
over the other 33 bits of a key's code would end the abort, but a scan's cursor has only the 64 bits of the hash, and one insert could allocate dozens of nodes.

**What remains.** Someone who reads a node's memory, or derives its hash from the cursors of scans, and who may write, can still abort that process once. It restarts.

**Cost.** A cursor does not outlive the restart of its node. A native scan repeats that slot with `has_restarted`, and `SCAN` gets the error that it gets after a change of leaders.
A recovered index has another shape, so its size differs by chance; the reserve for writes in flight covers that.

**Tests.** `PartitionTest.SecretOfTheDirectoryDoesNotRevealCollidingKeys`, `KeysThatCollideInOneProcessDoNotCollideAfterARestart` and `test_restart_changes_the_order_of_keys`.

## A cipher instead of the mixing rounds: an attempt that was not kept

The rounds have a measurable bias: among 2^18 pairs of keys with one chosen difference, the difference of the hashes repeated twice. Speck64/128 in their place removed that bias, at 20 ns per key instead of 4.
With it, seed 86 of `StorageModelTest.MatchesSpecificationAcrossCrashes` failed with "expected: an entry becomes durable". The cause is unknown, so the change was not kept.
By reading, extending the trie would not suffice: the reservation of index memory also assumes random hashes, and exceeding it aborts too.

The cipher was [adopted later](cursors-reveal-index-hash.md).
