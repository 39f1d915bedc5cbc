# A maximal MGET exceeds the memory of a small node

**Found by** an independent model tester of the Redis protocol.

**Symptom.** One `MGET` of 65,536 keys of 56 bytes with values of 64 bytes raises a node of 64 MiB to about 73 MiB.

**Cause.** The reserve for one request is at most 8 MiB. This command holds about 21 MiB at once: the input, the argument list, a copy
of the keys, a lookup per key, the values and the reply.

**Considered.** A reserve of 21 MiB would take half of what a 64 MiB node has for its index, so existing data might not fit after an
upgrade. A lower limit on keys would break the promise that any node serves a maximal request. Leaving out the two copies still needs
14 MiB, and a read from flash needs both.

**Measured.** With the values on flash it was worse than that list: the peak rose by 34 MiB, and 15 stayed. All 65,536 flash reads were queued
at once, at about 200 bytes each, and each value got room for its whole record, key included.

**Fix.** The flash reads start 1,024 at a time. `Reader::RetainLocations()` keeps the locations of the one atomic lookup valid meanwhile, so the
result is still a snapshot. A value gets no room for its key. An `MGET` with 1 MiB of keys and lookups fetches its values in a later task, when
its input is freed, and frees its keys before the reply. It admits the memory for its values first, so that it keeps the reserve.

| `memory` | Resident before the command | Peak before the fix | Peak after it |
|---|---|---|---|
| 64 MiB | 48 to 49 | 83 and 88 | 62 and 63 |
| 128 MiB | 107 to 108 | 148 | 121 |
| 256 MiB | 230 | 261 | 237 |

**What remains.** The command needs 14 MiB, which is more than the reserve. It fits because a node's other reserves are rarely all in use. A node
of 64 MiB that also has thousands of connections has no such room: with 3,400 it reached 64.0 to 65.2 MiB, of which 16.7 MiB were clean pages of the program and
its libraries. The command has three phases of nearly equal size, so a smaller one gains nothing alone:

| Phase | MiB | A smaller one needs |
|---|---|---|
| Parsing | Input 4, arguments 1, keys 3.5, lookups 4 | Lookups that are built after the input is freed |
| Fetching | Keys 3.5, lookups 4, values 4 to 5.5 | A flash read that takes a digest instead of the key, and no second attempt after a corrupt record |
| Replying | Lookups 4, values 4 to 5.5, reply 4.5 | A reply that is encoded in place |

Storing a key where its value will go does not help, since half of the keys can be long and the other half of the values. All three together are a second
read path for large commands, for about 4 MiB. It was not built: a mistake there gives a wrong answer.
`test_maximal_mget_stays_within_memory_beside_a_fleet` shows the remainder, and is expected to fail.

**Cost.** Such an `MGET` starts up to 1 ms later, and counts as a held read only if it waits for memory.

**Tests.** `test_maximal_mget_stays_within_memory`, `IsolationTest.LargeMultiGetQueuesItsFlashReadsInWindows` and
`ReaderTest.RetainedLocationCanBeReadAfterItsScope`.
