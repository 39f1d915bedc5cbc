# Two damaged replicas stayed unavailable beside an empty node

**Found by** the author of a fix, while testing an independent model tester's lead that `force-recover` deletes a key which another survivor has intact.

**How it showed.** All three nodes restarted. Two had different corrupt records in a slot, and the third was empty. Of 12 such slots, 8 to 12 stayed unavailable,
also after `force-recover`. No key was deleted, so the lead did not hold for a survivor of the active configuration: it never needs a copy for its damage alone.

**Cause.** All three processes were reported, two as damaged and one as lagging. The controller then kept the first two of the old configuration. If that paired a
damaged leader with the empty node, the activation waited for a copy that stopped at the corrupt record.

**Fix.** Among reported nodes, a damaged one precedes a lagging one, as it already did among live voters. The two damaged replicas activate from their logs, repair each
other's records, and copy the slot. All 72 keys were right in three variants, and with the empty node running no `force-recover` was needed.

**What remains.** A source whose log is too far behind still needs a copy, and `force-recover` then deletes the corrupt key instead of taking a value that may be outdated.

**Cost.** None.

**Test.** The case "cold restart prefers a damaged node to a lagging one" in `reconcile_test.cc`.
