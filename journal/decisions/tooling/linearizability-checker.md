# The linearizability checker

## Problem

Fault tests put hundreds of thousands of operations on one hot key, and a failover makes hundreds of
them concurrent. A search over orders is exponential in that concurrency, and a check that gives up has
not passed. Unique put values allow a polynomial check, but deletes break the uniqueness: all write
"absent". DEL's reply adds a read-modify-write.

## Choice

Two phases. The first groups each put with the gets of its value and checks the time intervals in
which a value must be current. What remains concerns one bit, whether the key is present, and
operations of one type become interchangeable. The second sweeps over time, always uses the operation
that ends first, and keeps the states that no other state dominates. Without a DEL that reports "existed",
one state suffices. A general search was not built, except as the brute-force reference in the tests.

The two agreed on 5,000,000 random histories of 6 to 22 operations, some with corrupted results; the
unit test runs 200,000.

Seconds to accept 200,000 operations on one key, a third of them deletes, 2% failed or unknown; one
run on a shared machine:

| Deletes that report existence | 8 concurrent | 32 | 128 | 512 |
|---|---|---|---|---|
| None | 0.11 | 0.09 | 0.11 | 0.11 |
| Half | 0.13 | 0.20 | 0.72 | 4.86 |
| All | 0.12 | 0.18 | 0.59 | 3.46 |

I expected the last two rows to need a beam search. Dominance alone was enough.

## Conditional histories

The search for histories with conditions and expiry counts how many operations of unknown outcome each
order has used, in four kinds. Here dominance was not enough: simulator seed 1137 timed out in the
check, with 86% of the time in comparisons between undominated counts, which the step budget does not
count. It was stopped after 31 s of processor time.

The search now keeps two sets of counts per state, those with the smallest sums. An order that it finds
is valid. If it finds none and has dropped a set, it repeats with eight times as many, so a violation is
still reported only by a complete search. The whole seed now takes 0.65 s (one run). Merging the counts
by their minimum was rejected, since that accepts invalid histories.
