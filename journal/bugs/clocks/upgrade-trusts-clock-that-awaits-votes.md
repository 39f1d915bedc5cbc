# During an upgrade, a node that awaited clock votes trusted its wrong clock

**Found by** an independent model tester of the [wait for missing votes](first-sample-verifies-wrong-clock.md), which had caused it.

**Symptom.** One of three nodes still ran 0.2.0, and another's wall clock was 2 h ahead. When the third paused for 2 s, that node deleted all
1,679 expiring keys that it led, in 3 of 3 runs.

**Cause.** The wait reported a disputed time with an error of zero. During an upgrade, a disputed time counts as verified if its error is within a minute.

**Fix.** A reading says that it awaits votes, and `HasErrorWithin()` is then false. Writes with an expiry time are refused during such a wait in an
upgrade too.

**Test.** Seven cases of `WrongMinorityTest` fail without the fix. The finder's script passed its one rerun. No tester has seen this fix.

## Two more bugs from the same tester

| Bug | Cause | Proposed fix |
|---|---|---|
| A rack whose clocks are 2 h behind is cut off for over 4 s while etcd is frozen. Its held `SET EX` writes get `OK` afterwards, and have expired: 7 keys in each of 3 runs. | The isolated minority verifies its own time after the wait, and a write's clock is checked only on arrival. | Check it again when a held write is released. |
| After half of the nodes have been replaced and one clock has stopped, each stop or start of a node refuses writes with an expiry time for 2 s. | Removed nodes keep their samples, and so count as silent voters. | Erase the samples of nodes that leave the map. |

This class has had five fixes in a row, and three of them caused a new loss. The rule for verifying a time was patched case by case, each time against
one script. A randomized test of `ClusterClock` alone, with wrong minorities, pauses, partitions and upgrades, came before the next change, which
[fixed both](../../decisions/clocks/clock-quorum.md).
