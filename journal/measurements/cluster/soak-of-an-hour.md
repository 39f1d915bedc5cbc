# A soak of an hour

**Method.** `test_resources_stay_level` of `tests/fault/soak.py`, unchanged, for 3,600 s on the release build of e5f01c33. Four nodes of 128 MiB hold twice their memory in rows. They serve the main job, 16 trainers, publications, change streams and eight stock Redis clients, with a random fault every 20 s. Each dump or increment must finish within 300 s, and is restored and checked. The run had nine processors, which other tests shared: the machine's load average reached 230.

**Result: passed,** in one run.

| Check | Result |
|---|---|
| Faults | 139 of 18 kinds |
| Native and RESP history | 2,528,973 operations; no violation and no undecided key |
| Stock clients' history | 2,138,775 operations; the same |
| Main job | 110 million lookups and 7.3 million updates without an error |
| Trainers | 538,690 steps, 899 publications and 96 checked streams |
| Backups | 49 of 49 restored; each took 2 to 82 s, and was a cut |
| Memory, descriptors and disk | Level. The peak was 110 MiB. |
| Longest delay of a slot | A median of at most 1.9 s for each kind of fault |

**What passed although it should not.** The test does not bound a slot's delay. The worst were 22 s in a rebalance, 17 s in a cancelled move, and 12 s after a kill. I did not examine them. Others saw the shared disk stall for 5 and 8 s during that hour.

**The first attempt failed,** at 8deb1ee8: after 23 minutes, an increment exceeded 300 s. It had only three processors at first, and I blamed them and gave it twelve. That did not help; the cause was [a few slow searches that blocked each sweep](../../bugs/client/increment-with-expired-cursors.md). I ended that run, so its histories were not checked.

**Not covered.** The run precedes the later fixes of the seal, of expiring writes and of the resend filter, and the second change of the sweeps (fab44102). The four variants of `test_all_faults` were not run.
