# After an upgrade, a disk of 1 MB values that was 84% full refused every put

**Found by** an independent model tester of the runbook's rolling upgrade from release 0.2.0.

**Cause.** The new release charges a large record for the gap that it is expected to leave at the end of a segment: 24% for 1 MB in 2 MiB
segments. Two such records fill a segment, so the real gaps were 4%.

**Fix.** A leader's capacity grows by the amount by which the charges exceed the gaps that its segments really have. Charging only the gap
of equal records was rejected on paper, because a few small rows between them do leave large gaps. The followers' margin came from the
excess charge, so a leader now leaves explicit room for the large entries of two other leaders.

**Cost.** While a partition has large records, each poll sums over its segments. Values that do leave gaps, such as 710 kB, are refused
about 5% earlier than in 0.2.0, which ran out of segments instead.

**Test.** `PartitionTest.LargeValuesThatLeaveNoGapsFillTheDisk`.
