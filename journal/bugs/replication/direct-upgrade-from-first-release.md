# A rolling upgrade from 0.1.0 blocked slots

**Found by** an independent model tester of the operator's tools. The changelog requires that upgrade to go through 0.2.0, but nothing
enforced it. After the first node, one `SET` with an expiry time blocked its slot while the cluster counted as healthy.

**Cause.** Release 0.2.0 refused such writes beside a node of 0.1.0. This release has dropped that check with the rest of the code for that mixture.

**Fix.** A node does not register while a node that registered as 0.1.0 answers on its peer port, and logs why. It waits instead of exiting, since an
upgrade of all nodes at once may start one before the last has stopped. Restoring the check of 0.2.0 was the alternative, but it would
cover only the one difference that is known.

**Cost.** The node's directory has been converted by then, so the cluster runs without it until the others are upgraded.

**Remains.** A node of 0.1.0 that was down at that moment, and is started again without an upgrade, is not kept out.

**Test.** `RegistrationTest.NodeWaitsWhileANodeOfTheFirstReleaseRuns`.
