# A node in a crash loop was never replaced

**Found by** an independent model tester of the control plane: 50 s after the first crash, with a `repair_delay` of 8 s, no repair had begun.

**Cause.** The failure time belonged to an incarnation, and each restart erased it.

**Fix.** It belongs to the node, and ends once the node is a voter again wherever a slot lacks it. That alone is not enough, since a returning
node gets back the replicas that are not rebuilt yet. It now does so only once. A node that is up is never evacuated: "no progress for
`repair_delay`" cannot be told from the first copies of large slots.

**Remains.** A new controller starts the delay again.

**Test.** `ReconcilerTest.RetargetsANodeThatRestartsInALoop`.
