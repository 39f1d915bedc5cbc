# A full voter waited for a confirmation that 0.2.0 never sends

**Found by** an independent model tester, by reading, and then shown by a scripted test. A full voter drops its outdated replica only once the other
voters have confirmed theirs ([full-voter-drops-second-copy.md](full-voter-drops-second-copy.md)). Release 0.2.0 ignores that request, so the slot
stayed unavailable during an upgrade.

**Fix.** A voter of 0.2.0 counts as a holder while it is the process that the active configuration names, and is not marked down. The confirmation
exists for a node that has restarted with an empty disk, which has another incarnation. A restarted node of 0.2.0 is still awaited, until it is upgraded.

**Test.** `CatchUpTest.FullVoterDoesNotAwaitTheConfirmationOfRelease020`.
