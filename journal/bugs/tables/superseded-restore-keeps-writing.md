# A paused restore kept writing, and two restores mixed their rows

**Found by** an independent model tester of the data tools.

**Symptoms.** A restore was paused and repeated, and clients started. When the first process continued, it reverted 34,000 of
50,000 puts. Two restores of different dumps that started together both exited 0, with a mixed table.

**Cause.** The checkpoint was written unconditionally, and nothing tied the check for an empty target to the first write.

**Rejected.** A lease that the successor waits out. The client's I/O thread sends its queued batches as soon as the process
continues, before the command can look at a clock, and a deadline that short would fail the command in every long failover.

**Fix.** Each save is a compare-and-set with a run ID, and no item is sent before a save has recorded its request ID. So a
superseded run sends nothing new. The successor, also with `--restart`, first completes the recorded items
[under the same IDs](../replication/resumed-write-reverts-newer-writes.md), so the nodes discard the late attempts. This needs no clock. A restore
checks the target again after it has claimed the checkpoint. An import uses the same code.

I first left an import of changed files unfenced, believing that it could not repeat the old items. The test that was to document this showed the
paused run overwriting the new rows. But the checkpoint's key depends on the IDs, so the successor sends its own rows under the old request IDs.

Another model tester then found two holes. Of a key that the input repeats, only the last item was sent again, so the paused run could still apply an earlier
one; those IDs are now used up with a condition that fails. And a frame in the client's output buffer is sent after its timeout, so the wait below is at least
the 30 s after which a slot rejects it.

A restore of another dump has other keys, so it waits until the earlier run's `--timeout` has passed since its last range, and only then claims the
checkpoint. That wait does not cover a suspended machine, whose timeouts stand still.

**Cost.** A second scan of the empty target. A restore that follows an aborted one of another dump waits for up to 65 s, or longer after a greater `--timeout`.

**Tests.** `test_superseded_runs_stop`, `test_submitted_batches_*` and `test_concurrent_restores_of_different_dumps_do_not_mix` in
`tests/integration/test_bulk_ownership.py`, and `tests/integration/test_paused_restore.py`.

## Replacing the wait

That wait left three faults, found by reading and by a model tester of the fixes. A suspended machine outlasted it. After a killed `restore --timeout 3600`
it took an hour. And an import whose IDs were regenerated had another checkpoint key, so it fenced nothing; a test showed the paused run overwriting the new rows.

| Option | Why not |
|---|---|
| Count timeouts with `CLOCK_BOOTTIME` | It stops in a paused VM too, and a frame in the socket buffer has no timeout |
| A lower bound of timestamps per slot | New replicated state, which nodes of 0.2.0 ignore, and it fails other clients' retries |
| Repeat each recorded ID in all 16,384 slots | Up to 500 million writes |

**Fix.** A slot recognizes a request by its ID, whatever the key. So the successor needs only the slot of each write in flight, and the checkpoint now records
it, in 4 bytes per item. The writer collects four batches, records them, and then sends them. The successor takes the checkpoint over, and repeats each ID as the
delete of an unused key. The order matters: a live run would take its discarded writes for done, so it must already be unable to save. `--restart` uses the same step instead of a
pass over the old items. Items that are written again under new IDs, which nothing had fenced, are recorded too. One more key per import directory leads to the checkpoint of the earlier IDs.

My first version repeated the IDs with a failing condition. It passed every test, but a fault script on nodes of 0.2.0 found late writes in 7 of 12 rounds: that release
matches a recorded failure only with conditional attempts. With a delete, 9 of 9 rounds were clean. `test_released_nodes_discard_the_write_of_a_replaced_restore` in `tests/fault/rolling_upgrade.py`
runs real nodes of 0.2.0, and fails with the condition.

An unknown outcome of such a repetition means either that the slot has forgotten writes of that age, or a timeout. The elapsed time tells them apart.
I believed, as the first fix had, that such a slot rejects every other attempt too. An independent model tester disproved it: after 200,000 other writes, a paused import reverted up to
7,441 puts. A slot looks a *first* attempt up only if it has accepted a retry with as high a timestamp, and a rejected retry does not count. The successor now sends each such slot one retry
with a new ID, also when it resumes. Counting the rejection in the node would have left nodes of 0.2.0 open. A resumed run must not retire the ID itself: if it then fails, the next run would take the write for done.
That left a gap after a change of leader, and [was replaced](late-retry-reaches-another-leader.md).

One in 30 repetitions of `test_superseded_runs_stop` failed, because the paused run's last save committed between the successor's read and its compare-and-set. The successor now
reads the checkpoint and checks the target once more. `test_takeover_succeeds_after_a_late_save_of_the_replaced_run` forces that order with a proxy, and
fails without the second read.

**Cost.** A checkpoint has up to about 130 KB instead of 300 bytes, and a new format. Five alternating imports of 300,000 rows on three overloaded CPUs took 2.3 to 4.4 s against 2.1 to 4.3 s
before, and with rows of 16 bytes 1.9 to 3.5 s against 1.8 to 2.3 s. A `restore --merge` of another dump now always stops a running one; before, the running one could win.

**Tests.** `tests/integration/test_paused_restore.py`. Its restore has `--timeout=3600`, so its writes outlive the pause like those of a suspended machine.

**Since 0.4.0,** [writer tokens](../../decisions/tables/writer-tokens.md) replace this fix.
