# Open: `force-recover` refuses once the last two voters are lost

**Found by** an independent model tester of restores.

**How it showed.** Nodes 0 and 1 failed in turn and lost their votes, and then nodes 2 and 3 were lost. With 0 and 1 running again, `force-recover` kept answering that 2 and 3 were not marked down yet.

**Cause,** by reading. The command covers only failures that the map records. Nodes without a vote take the controller's role only if they hear most data nodes, so that new nodes which reach only each other decide nothing.

**Not fixed, and not attempted.** The command would have to mark the nodes down by itself, on the operator's word. The manual has the tester's remedy: delete the keys in etcd, force a restore, and then recover.

**Test.** `test_force_recover_continues_from_former_voters`, which is expected to fail.
