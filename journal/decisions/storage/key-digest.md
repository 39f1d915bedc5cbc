# The digest of long keys

## Problem

The index represents a key above 16 bytes by a keyed 128-bit digest. With 64-byte keys, SHA-256 took 24% of a core's
time, although this CPU has instructions for it. Two keys with one digest would share an entry, so a client must not be
able to find such a pair. Segment footers store the digests, so the function is part of the disk format.

## Options

Nanoseconds per key; the best of 30 loops over independent keys, on an AMD EPYC VM.

| Key bytes | 24 | 40 | 64 | 128 | 256 | 1,024 |
|---|---|---|---|---|---|---|
| SHA-256 of OpenSSL | 78 | 138 | 150 | 189 | 279 | 860 |
| SipHash-2-4 of OpenSSL (`EVP_MAC`) | 100 | 112 | 113 | 145 | 208 | 551 |
| **SipHash-2-4, `base/sip_hash.cc`** | 24 | 33 | 41 | 67 | 116 | 425 |
| XXH3 with 128 bits and a seed | 4 | 7 | 6 | 12 | 39 | 79 |

XXH3 is not a pseudorandom function, and a collision is a wrong answer. Interleaving several SHA-256 computations with
intrinsics would keep the format, but needs code per CPU, and was not built. SipHash was designed for this job, and is
60 lines that a test compares with OpenSSL at every key size.

## Old data

Converting a directory would mean reading every record, since a footer has no long key. But digests never leave a node:
each has its own secret, and peers exchange keys. So the version of `identity.json` selects the function, an existing
directory keeps SHA-256, and a cluster may mix both. The version is the seed of that file's checksum, because a wrong
one would hide every long key.

## Result

Uniform batches of 100 structured 64-byte keys on one core, in thousands of keys per second. The builds also differ in
the order of prefetches, which gains 3%.

| Machine | SHA-256 | SipHash |
|---|---|---|
| Idle, 3 alternating runs | 1,990 (1,928-2,106) | 2,393 (1,824-2,525) |
| Busy, 9 alternating runs | 1,845 (1,573-1,905) | 2,331 (2,227-2,427) |

The idle machine served 2,976 with 16-byte keys.
