# `write_keys = ["*"]` could not reach keys that resemble a row key

**Found by** an independent model tester of the input guards.

**How it showed.** In a cluster without tables, a batch of 1,000 MD5 digests timed out for ever, because one of them had the form of a row key.

**Cause.** So that no key pattern reaches the rows of a table that the node does not know yet, the authorizer asked for a retry for every higher table ID, and refused every lower one.

**Fix.** Key patterns decide, unless the ID has a record, [was recently forgotten](../tables/raw-row-key-bypasses-catalog.md), or is among the next 2^21, which include the gap of a forced recovery. A scan of another such prefix is refused at once.

**What remains.** The first table of a cluster, and a restored one, can have any ID. That needed [another fix](outdated-node-authorizes-row-keys.md).
Among 20 billion random keys, the chance that one falls into the reserved IDs is about 1 in 1,000.

**Tests.** `test_key_pattern_reaches_a_key_that_resembles_a_row_key` and `RawRowKeyTest.OnlyTheNextTableIdsAreReserved`.
