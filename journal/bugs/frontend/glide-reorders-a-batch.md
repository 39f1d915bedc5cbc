# Open: valkey-glide reorders a batch around a failure of its primary

**Found by** a rehearsal of CI, on a quiet machine.

**Symptom.** After its primary was killed and restarted, glide's cluster client got `OK`, null and 0 for a batch of `SET`, `GET` and `DEL` of one key, for about 30 rounds of each task. The key then exists after its `DEL`.

**It is no regression of the later fixes.** With 14 copies of the test at once, it failed in 7 of 21 runs on the programs of 3fff686c, and 10 of 21 on those of f33a6554, always in the last step. Before the test scanned through a [second client](glide-deadlocks-in-a-scan.md), a quarter of its runs hung instead, which probably hid this.

**Cause, unconfirmed.** glide routes each command of a batch separately, and probably picks random nodes while it has no connection to the primary. Those forward the commands, so nothing orders them. Whether the failure or the return triggers it is not shown, since the last report can include both.

**Not tried.** An independent model reviewer noted that `UpdatePin()` pins no substitute while the old primary is still marked up, which allows an avoidable switch back. Log `CLUSTER SLOTS` during the test first.

**Test.** `test_pipelines_keep_their_order_while_slots_move` expects wrong sequences only for this client, in its last step, and not strictly. The reviewer confirmed that scope. It excuses any wrong reply there, and should accept only those that a reordering explains.
