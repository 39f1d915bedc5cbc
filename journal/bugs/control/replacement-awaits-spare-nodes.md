# A replacement machine waited for nodes that could not mark its predecessor down

**Found by** a model tester while reading the change that stops nodes without data from outvoting others, and shown in a simulated cluster.
With all three data nodes dead and four spare nodes running, a replacement at a new address never registered.

**Cause.** It waits if a majority of the nodes runs, since those will mark its predecessor down. Spare nodes alone no longer do.

**Fix.** That majority must include a node with data.

**Test.** `RegistrationTest.MachineIsReplacedEvenIfOnlyNodesWithoutDataRun`.
