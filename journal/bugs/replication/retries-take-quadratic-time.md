# The retries of one slot took quadratic time

Found by an independent model tester of the unreleased 0.3.0. Four clients had 30,000 writes each in flight for one slot. A kill,
a SIGTERM or a plain move of its leader then stalled them for 10 s, until their outcomes were unknown. 95% of the CPU time was in
`RequestTable::Search()`.

## Cause

A retry walks its slot's requests back to its own timestamp. That was chosen so that first attempts pay nothing, on the assumption
that retries are few. After a change of leader every write in flight is one, and each that commits lengthens the next walk.

## Fix

A search that exceeds 64 entries builds a hash table of the slot's nonces, and later searches only extend it. The uncommitted entries
get one too, since their walk would have been the next bottleneck. First attempts still pay nothing.

The tables are outside the memory budget, so they are dropped after 1 s and rebuilt if retries continue. At worst they are about as
large as the request table, which is 2.5% of the memory.

Tests: `WriteOutcomeTest.RetriesAreFoundAmongManyUncommittedEntries` and `RequestTableTest`, which also checks that no walk exceeds
the limit.
