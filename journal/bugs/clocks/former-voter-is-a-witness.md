# A former follower vouched for a stale get

**Found by** the author of the [witnesses](../../decisions/clocks/joint-pauses.md), by reasoning, and then reproduced on real processes in 5 of 5 runs.

**How it showed.** A drain replaced a follower of a slot. Later the clocks of that node, of the leader and of a client stopped together. The two other voters overwrote a key, and the client then read the old value.

**Cause.** A client fetches a routing table only if a leader redirects it or a call fails. So it kept the former follower as a witness for any time, not just for the 0.1 s that the known issue named.

**Fix.** A claim names the version of the client's table. A node ignores it if one of its slots has since changed its voters, confirms the get instead, and tells the client to fetch the table. A table omits a follower that a pending configuration replaces, so the same version covers the activation.
A cluster of three nodes is exempt, since no slot continues while two of them pause. A change of the leader alone is too.

**Wrong guesses.** I first exempted the mere loss of a voter. But one of two voters can continue with a spare node.
My first test passed without the fix. The kernel had queued the peers' heartbeats for the stopped processes, and the witness learned of its pause at once. A paused machine queues nothing, so the test now drops those packets.

**Cost.** 8 bytes per get request. After such a change at a node, each client that reads from it fetches the table, at most every 50 ms, and gets confirmations until then. Such a get waits if its slot is changing its leader.

**Tests.** `test_client_that_pauses_with_the_leader_and_a_former_follower_reads_no_stale_value`, `ClaimOfAnOutdatedRoutingTableIsIgnoredAndReported`, `OmitsAFollowerThatIsLosingItsVote` and `NodeThatIgnoresAClaimMakesTheClientRequestARoutingTable`.

## A former leader did too

**Found by** an independent tester of that fix, in 3 of 3 runs on five nodes with a slow etcd and `follower_reads="off"`.

**How it showed.** One configuration removed a slot's leader and promoted a follower. Seconds later, the clocks of both nodes and of the clients stopped. The other voters overwrote a key, and all 12 clients read the old value.

**Cause.** Until the activation, a table routes to the outgoing leader, and the client took that node as a witness. The table already had the version that the new leader demands, so a client that fetched it then could keep it for any time.

**Fix.** The table marks the slots whose leader is losing its vote. The client sends their requests to that leader, but takes its witnesses only from the followers that stay.

**Rejected.** Raising the minimum version at the activation. The other voters can continue once etcd has the activation, and the new leader may pause before it learns of it.

**Cost.** A table has one more list of runs during such a move, and no client fetches more tables. A get from the outgoing leader needs two witnesses instead of one.
If only one follower stays and is up, the slot's gets need confirmations until the client fetches its next table.

**Tests.** `LeaderThatIsLosingItsVoteIsNoWitness`, `RemainingVotersVerifyTheResultOfALeaderThatIsLosingItsVote` and `MarksALeaderThatIsLosingItsVote`.

## Open: after a return to a cold copy

**Found by** the same tester, in 2 of 2 runs. A cluster returned to a cold copy while its clients were idle, and then replaced a follower. After a joint pause with the leader and that node, all 12 clients read an old value.

**Cause** (read). A client keeps its table of the discarded history until it is misrouted. That table's version exceeds those of the cluster, so every node accepts its claims.

**No fix was attempted**, since it was found too late to test one. A node could also ignore a claim whose version exceeds that of its map, and the client could count that as misrouting. This would not cover a cluster whose version has caught up meanwhile.

**Test.** `bug_cold_copy_keeps_a_former_witness.py` is expected to fail.
