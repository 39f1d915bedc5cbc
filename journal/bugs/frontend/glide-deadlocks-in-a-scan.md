# valkey-glide stops answering if a scan overlaps a redirect

**Found by** two independent model testers of stock clients. A client timed out every request until the end of its run, once for 72 s.

**Reproduction.** With glide 2.6.2, 16 tasks and a slot that moves every second, 7 of 8 clients that also ran cluster scans stopped within 100 s.
Two clients without scans did not.

**Cause.** It is inside glide. All of its sockets were empty in both directions, and it sent nothing more, not even new requests. Its watchdog reported
them as queued, and its log repeated "topology refresh in progress". In each of three debug logs, the last action was the topology check with which
a scan ends a node. That check and the refresh after a `MOVED` probably wait for each other; glide's code for the latter was not read.

**No fix in the server.** It had answered every request. A client that is used only for scans gets no `MOVED`.

**Test.** `test_glide_keeps_answering_while_it_scans`, which is expected to fail.

**Since 0.4.0.** With [forwarding](../../decisions/frontend/resp-forwarding.md), glide gets no redirect, and the test passes.

**The death of its primary** still causes it. `test_pipelines_keep_their_order_while_slots_move` hung in 4 of 16 runs, before and after the
fixes of 0.5.0. All 64 tasks were stuck while the nodes were idle. The test now scans through a second client, and 30 of 30 clients survived the kill.

**The same happens on Valkey.** With one client for both and three kills of a primary, 7 of 8 clients hung on a Valkey 9 cluster, and 5 of 8 here. With
[one replica or two](glide-reorders-a-batch.md) it made no difference (4 of 8). A scan of an empty cluster beside single `SET`s did not hang in 12 runs of four kills.
`test_glide_that_scans_and_writes_survives_its_primary` is expected to fail, depending on timing.
