# A write with a time to live waits 10 ms beside a dead node

**Found by** an independent model tester of the clock fixes.

**Symptom.** With four or five nodes, no racks and one node killed, the median `SET EX` took 12 to 17 ms instead of 1 to 4. At `654ad4f` it took 9 to 18 ms.

**Cause,** by reading. The leader needs both other voters of the slot to confirm its clock, and asks its other peers only after a timeout.

**Fix.** With [slot time](../../decisions/clocks/slot-time.md), such a write awaits no clock (`SlotTimeTest.PutWithATimeToLiveIsAppendedAtOnce`).
