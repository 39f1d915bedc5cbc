# The cluster stalled again after a forced recovery

**Found by** an independent model tester of the operator's tools. With two of six nodes running, `force-recover` succeeded, but no later map took effect and no table opened. Without `--accept-empty-slots`, no repetition helped.

**Cause.** The command makes the running nodes the quorum set. The next map filled that set with dead voters, up to a majority of all voters, and the running nodes were no quorum of it.
`restore-metadata --force` had the same effect for another reason: the skipped nodes were still up in its map.

**Fix.** A failed node can stay in the set, but is never added to it. A forced restore that replaces the quorum marks the stopped nodes down.

**Tests.** `ForcedQuorumTest` and `MapQuorumTest.FailedNodeStaysInTheSetOrOutOfIt`.
