# Two fault tests failed while their machine was being suspended

**Found by** a full run of CI at `14e9cd5`. `test_partitions[confirm]` and `test_process_faults_under_tls` reported six keys that had expired early.

| Keys | How early | Evidence |
|---|---|---|
| 3 | Up to 2.4 s, all within 0.3 s of one moment | The kernel's log shows its host preparing a snapshot at that moment, and three nodes logged a step of their wall clocks by 14.8 s. The keys had really expired. |
| 3 | At least 3 to 5 ms, against a tolerance of 3 ms | They fell in the following 70 s. The kernel logged a fork of the virtual machine 50 s later, and the wall clock had by then stepped by another 68 s. |

**Cause.** The recorder computes each expiry window on the monotonic clock, which does not count such a pause, while keys expire by the wall clock.
For the second row this is an inference: no step was recorded at those times. A leader reads the wall clock anew for each write and each expiry,
and no other run has shown such a key.

**Fix.** The tests were wrong, not the tolerance. `tests/fault/wall_clock.py` samples the offset between the two clocks every 10 ms, prints each step
of 0.2 ms or more, and widens the windows of the writes whose life that step falls into, by at most its size. Without a step the history is unchanged,
so a key that expires 3 ms early still fails the check, and the failure now shows whether a step preceded it. That settles the second row if it recurs.

**Test.** `tests/fault/test_expiry_windows.py`. A real suspend cannot be provoked from inside the machine, so none was repeated.
