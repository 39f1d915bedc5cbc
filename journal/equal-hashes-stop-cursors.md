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
`IndexKeyDeathTest.LeafOfKeysWithOneHashAborts` shows what remains.
