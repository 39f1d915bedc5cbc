# A node in a crash loop was never replaced

**Found by** an independent model tester of the control plane: 50 s after the first crash, with a `repair_delay` of 8 s, no repair had begun.

**Cause.** The failure time belonged to an incarnation, and each restart erased it.

**Fix.** It belongs to the node, and ends once the node is a voter again wherever a slot lacks it. That alone is not enough, since a returning
node gets back the replicas that are not rebuilt yet. It now does so only once. A node that is up is never evacuated: "no progress for
`repair_delay`" cannot be told from the first copies of large slots.

That kept the first failure time for as long as any slot awaited the node, for example for lack of room, so a restart hours later evacuated
it at once. A model tester noted that while reading. The time now also ends once the node has been up for `repair_delay`.

**Remains.** A new controller starts the delay again.

**Tests.** `ReconcilerTest.RetargetsANodeThatRestartsInALoop`, `ReconcilerTest.RepairDelayStartsAgainForANodeThatHasLongBeenUp`.
