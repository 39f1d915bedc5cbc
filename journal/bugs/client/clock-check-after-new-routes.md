# A new routing table crashed a call that awaited a witness

`test_partitions` ended `slotkv-bench` with "bad optional access". A call had all its results and awaited a [witness](../../decisions/clocks/joint-pauses.md).
A new routing table then made its witnesses sufficient, but nothing verified the call again. Its timer found no result to revoke and
withdrew the claim, and the next timer read that claim. With witnesses that were no quorum, the call would have waited for its timeout instead.

The core now verifies the waiting calls after each new table. The simulator had not reached this in about 5,000 seeds.
`ClockVerifierTest.CallFinishesIfANewRoutingTableMakesItsWitnessesSufficient` throws the same exception without the fix.
