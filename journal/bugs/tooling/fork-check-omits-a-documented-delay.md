# The simulator rejected a late expiry that the manual documents

**Found by** a rehearsal of CI: seed 211 with `--fault etcd_fork` had "no order of the writes and expiries".

**What happened.** One voter was cut off. The other two committed a put with a time to live of 30 ms, and lost their power 32 ms later, for 4.3 s. After their return, the key was still read 5.15 s after its expiry time. The check allowed the 5.0 s of the fork.

**A wrong first guess.** I suspected the recent change of postponed puts, or a rollback. No entry was lost, and the simulator from before that change fails alike: 1 of 1,300 such seeds in each, with the same pattern of faults in the one that I read.

**Cause.** The manual allows the downtime plus 10 s, the interval of a clock's checkpoints, if all replicas reboot *or the two that have the last write*. `ExpiryTolerance` modelled only the first half. The running voter's clock cannot be adopted, since it [lacks committed entries](../clocks/one-reboot-delays-expiry.md).

**Change.** The check omits one of three voters from that rule if it was cut off when the others lost their power. The product is unchanged, so this stays the known issue "Late expiry", whose line had omitted the case.

An independent model tester agreed that the check was wrong. The new one is slightly looser than the manual, since it does not verify that the voter missed a write.

In the same run, the search for `stream_asks_only_leader` had no hit: only 68 of its 10,000 seeds have its scenario. It now searches 100,000, and first hits at 10,932.
