# Forwarded commands on large values failed, and made others fail

**Found by** an independent model tester of the Redis protocol, and an independent model tester who retried earlier bugs on new paths.

**Symptom.** Without a fault, 3 to 6% of the `GETEX`es of 64 clients for a value of 100 kB got `UNAVAILABLE`. So did half of a pipeline of
`EXPIRE`s of 1 MiB values, and the small `SET`s of another client took up to 9.7 s.

**Cause.** All clients of a core share one link to a leader. A first `GETEX` reserves at most 64 KiB for its reply. The replicator refused
it, which cancelled and fenced the link's later writes to that slot, including retries with enough memory. `EXPIRE` reserved nothing, so
thousands queued in the link until their attempts timed out.

**Fix.** The leader compares the size in its index with the reservation before the write starts, and refuses only that client's run. A write
that stores the value again needs the same reservation, so its connection's backlog limits its share of the link.

**Cost.** `EXPIRE` of a value above the estimate takes a second round trip, as `GET` does.

**Still open.** If the leader's disk stalls for over 1 s, equal writes that wait in the link get `UNKNOWNOUTCOME`: 13 of 25,359 in one run
on a busy machine. That rule also stops a late first attempt whose proxy stays connected, so it remains.

**Tests.** `tests/integration/test_forwarding_fairness.py`.
