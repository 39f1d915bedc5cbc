# One unreadable sector in `slot_maps` stopped every start

**Found by** an independent model tester of disk faults.

**Cause.** A checksum error in one region was ignored, but a read error was fatal.

**Fix.** The node ignores that region and writes it next, which repairs the sector. The region may have held the newest map, so the node is no
[witness](backup-revives-old-leader.md) until it votes again.

**Test.** `MapFileTest.UnreadableRegionsAreIgnoredAndEndTheWitnessRole`.
