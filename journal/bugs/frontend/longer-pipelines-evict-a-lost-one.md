# Longer pipelines evicted one that was about to be resent

**Found by** an independent model tester of recorded histories, who read the fix of [idle pools](long-pipeline-is-forgotten.md).

**Symptom.** A connection with a pipeline of 200 writes was reset. 400 healthy connections then sent 250 writes each to nodes of 64 MiB. The resend revived 100 of 100 deleted keys, without an error, in 3 of 3 runs.

**Cause.** That fix let a longer pipeline replace a shorter one in a full `PipelineTable`, whether or not its connection was lost. It could also evict a claim during its resend.

**Fix.** Each interval protects the claims and the pipelines of ended connections from eviction, up to half of the table.

| Option, on paper | Defect |
|---|---|
| Protect all of them | A restart loses a whole pool of idle connections. For 60 s, no long pipeline would fit, and the next restart could apply it twice. |
| Evict a lost one only if all four candidates are lost | The connections of one crashed node are neighbours in the table. |

**What remains.** A pipeline can be displaced before its loss is known, or if lost ones fill over half of the table. The table is bounded, so some limit stays. An independent model tester of this fix showed the first case with an idle pool of 150 connections, in 6 of 6 runs. A [filter of all writes](resend-from-an-untracked-start.md) now stands behind the table (`test_resend_beside_an_idle_pool_with_longer_pipelines_revives_no_key`).

**Tests.** `LongerPipelinesDoNotEvictALostOne` and `LongerPipelinesDoNotEvictAClaim` fail without the fix. `LostPipelinesLeaveHalfOfTheTableToLongerOnes` checks the opposite error. The tester's script held in 3 of 3 runs, beside one that broke on the earlier programs.
