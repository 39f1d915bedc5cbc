# After an upgrade, a disk of 1 MB values that was 84% full refused every put

**Found by** an independent model tester of the runbook's rolling upgrade from release 0.2.0.

**Cause.** The new release charges a large record for the gap that it is expected to leave at the end of a segment: 24% for 1 MB in 2 MiB
segments. Two such records fill a segment, so the real gaps were 4%.

**Fix.** A record is charged only the gap that records of its size leave. Over mixed sizes that has the same mean. Unlucky mixes leave
more, so a leader's capacity falls by the excess that the survivor segments really have. The followers' margin came from the excess
charge, so a leader now leaves explicit room for the large entries of two other leaders.

**Failed attempt.** The first fix kept the charge, and credited the difference to the measured gaps of all segments. The tester's script
still got refusals at a ratio of 0.97. The likely reason is that log segments, which also hold marks, have gaps that cleaning removes.

**Cost.** While a partition has large records, each poll sums over its segments. Values that do leave gaps, such as 710 kB, are refused
about 5% earlier than in 0.2.0, which ran out of segments instead.

**Test.** `PartitionTest.LargeValuesThatLeaveNoGapsFillTheDisk`.
