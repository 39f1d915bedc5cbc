# A resumed import or restore reverted newer writes

**Found by** a review of the documents, which admitted it; an independent model tester of backups then showed it.

**Symptom.** After a kill, a client updated or deleted rows that it had read as written. The repeated command reverted
about 4,000 puts and as many deletes.

**Cause.** The checkpoint trailed the writes, and the rows after it were written again.

**Rejected.**

- `kIfAbsent`: it revives deleted keys.
- Reading the uncertain rows first: an absent row may be unsent or deleted, so nearly every resumption after `SIGKILL` would be
  refused, also with no client at all.
- A marker in each slot: it doubles the writes, and is not atomic with its row.

**Fix.** The nodes can already tell a retry from a new write, so the request IDs now outlive the process. The checkpoint records a
nonce seed and a timestamp for a range of positions before any of them is sent, and `WriteItem::id` passes the ID to the client.
A resumed run sends that range as retries. If a slot has forgotten the IDs of that time, the run compares the stored value and expiry time, and
refuses if they differ, unless the table is hidden or `--overwrite` is given. Three details:

- A client sends only the last item of a key in a batch. Replaying with other batch limits would apply an earlier row over the
  last, so an import replays its range as one batch.
- Flagging every attempt as a retry would be simpler, but raises the leader's bound on other clients' first attempts.
- A leader rejects a first attempt with an old timestamp, as after a long outage. The run then records that the range's IDs
  are unreliable, which also proves that it owns the checkpoint, and sends those items with new IDs.

The first version compared only the value. Another model tester showed that a merge then skipped unwritten keys that had the dump's value and an earlier expiry time.

**Cost.** One conditional write of the checkpoint per four batches, on a second set of connections. On a cluster with other
writers, a resumption usually needs `--overwrite`. The checkpoint has version 2, and one of 0.2.0 is refused without `--restart`.

**Tests.** `test_resumed_*` in `tests/integration/test_bulk_ownership.py`, and `CoreTest.NeverReplacesTheCallersWriteId`.
