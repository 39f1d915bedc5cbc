# Scan cursors could reveal the keys that abort a node

**Found by** a model's reading of the index. The abort was run with keys that were derived from the secret. Nobody has derived them from cursors.

**How it showed.** A leaf that is full of keys with one hash cannot split, and the node aborts. A scan cursor is such a hash, so a writer can read the hashes of keys that it has chosen.

**Cause.** The hash was three keyed rounds of multiplications and shifts. One difference of two keys passes the first round for certain, and gives some differences of hashes far more often than chance would.
That is the usual start for recovering round keys. The secret behind them says which keys collide.

**Fix.** The rounds are those of Speck64/128, with 27 independent round keys. Known hashes then say nothing about the hash of another key, so each key that shares the 56 bits of a leaf takes about 2^56 puts to find.
The hash is in no file, so no format changes.

| Rejected | Why |
|---|---|
| Encrypt only the cursors | The order of a scan still reveals the leading 20 or so bits of each hash. |
| Refuse the write, or extend the trie | [As before](equal-hashes-stop-cursors.md) |

An earlier attempt with the same cipher was dropped because one seed of the storage model failed, for an unknown cause. With these round keys every seed passes, which does not explain that failure.

**What remains.** Someone who reads the node's memory can construct the keys.

**Cost.** The earlier attempt measured 20 ns per key instead of 4, against 80 to 340 ns for a lookup in the index.

**Test.** `IndexKeyTest.DifferenceOfKeysDoesNotPredictThatOfTheirHashes`. With the old rounds, 2,173 of its 2^20 differences repeat.
Its first version took the XOR of the hashes, and passed with the old rounds too.
