# Behind a proxy, a resent `GETDEL` lost its value

**Found by** an independent model tester of the Redis protocol. The manual had excused it as unrecognizable.

**Symptom.** redis-py timed out behind HAProxy while a leader failed over. 26 to 28 of 30 `GETDEL`s returned null for a key that existed.

**Cause.** HAProxy forwards the client's FIN, reads the later reply, and closes cleanly. The node took that for a delivery.

**Fix.** A connection is lost if its FIN came at least 100 ms after its last command, and before a reply. A client that only half-closes
does so at once. The gap is the difference of `tcpi_last_data_recv` and `tcpi_last_ack_recv`, so a node that is itself late does not
lengthen it.

**Still open.** A client that gives up while the reply is between the node and itself sends the same bytes as one that reads it and closes.

**Test.** `test_write_is_remembered_if_a_proxy_reads_its_reply_after_the_client_timeout`.

## The reply arrives after a link outage

**Found by** an independent model tester of recorded histories, as 16 revived keys of three redis-py pipelines behind HAProxy. The cause was unknown at first.

**Symptom.** With client timeouts of 1 s, dropping only a node's replies for 2.5 s revived 103 sampled keys in a minute. With timeouts of 45 s, two histories of the
older build held. So the filter of forgotten writes had nothing to do with it.

**Cause.** The node had already sent its replies when the client gave up, so no operation was left to notice the FIN. When the link healed, HAProxy took the replies and
closed cleanly. That settled the writes, and the resend ran, often the one that had been waiting for exactly this acknowledgement.

**Fix.** A report notes two retransmission timeouts in a row while the peer's window is open. The connection then counts as lost at its end, unless its client has gone on for a
second. Acknowledgements count only 250 ms after the outage, by when the FIN has followed them.

**Two failed versions.** The history still revived 157 keys, and then 28. Its firewall drops the replies on the node's own host. The kernel then counts the attempts as
probes of the window, and each advances the time of the last output. That time had also counted as proof that the client was connected, with which the
[shortened wait](slowness-refuses-equal-writes.md) ended. With both corrected, the history held.

With a threshold of one timeout, `test_only_the_resend_is_refused[True]` got a false refusal once, while nine clusters started on two processors. It did not recur in 30 runs, so
the cause is unconfirmed. A spurious timeout would explain it, hence the threshold of two.

**Rejected.** The gap between the last input and the FIN: a proxy sends its FIN only after its own retransmissions. A count of all retransmissions: loss probes
occur without any fault.

**Cost.** A client that waits out an outage and then closes gets one `UNKNOWNOUTCOME` for an equal write. The outage must last about 1 s, and a replica must be able to ask
the node meanwhile, as the node's own replica can.

**Tests.** `test_resend_is_refused_if_a_proxy_reads_the_reply_after_an_outage` and `test_reply_that_its_host_drops_does_not_prove_a_connection_open`.

## A late pipeline behind a proxy

**Found by** an independent model tester of the [fix for slow processors](slowness-refuses-equal-writes.md). 0.4.0 has it too.

**Symptom.** A node was paused while a pipeline waited behind HAProxy. The client resent it elsewhere, and the first attempt later revived deleted keys.

**Cause.** The guard takes an acknowledgement for a sign of the client's life, but HAProxy acknowledges for a client that has left.

**Fix.** If the FIN has reached the node and shows a timeout, later acknowledgements prove nothing.

**Still open.** A pipeline that exceeds the node's receive window keeps the FIN at the proxy. Its writes start after the pause, on a connection that acknowledges the probe,
as those of a client that has waited do. Refusing every such write that equals one of the pause would be safe, and was not built: the node would have to date input that it has not read, and
`test_repeated_pipeline_of_a_live_client_runs_after_a_silence` forbids the simpler rule by the connection's silence.

**Tests.** `test_late_pipeline_is_dropped_although_a_proxy_reads_its_refusals`. `test_late_pipeline_is_dropped_although_a_proxy_holds_its_fin` is expected to fail.

## A short link outage

**Found by** an independent model tester of the fix for link outages. It is no regression.

**Symptom.** The node's segments to HAProxy were dropped for 0.35 to 0.7 s, and the client timed out meanwhile. Its resend revived a deleted key in 10 of 11 rounds, and in none without the proxy.

**Cause.** Two retransmission timeouts take about 0.8 s on loopback, so the node noticed no outage.

**A failed fix.** `Connection::OnClose()` also checked for a client timeout if the FIN arrived while a reply was unacknowledged. A test whose socket sent its FIN about 0.15 s into the outage failed without that
change and passed with it. The script still revived 4 of 5 keys, and 2 of 3 in a second run. At the end of each outage, `ss` showed HAProxy in `FIN-WAIT-1` with its request and FIN unacknowledged, and the node
in `ESTABLISHED`. The outage also drops the request's acknowledgement, so the proxy sends its FIN only after the link has healed. The change was discarded.

**Not built.** A threshold of one timeout, which is suspected of the false refusal above. `tcpi_dsack_dups` might tell a spurious timeout from a loss.

**Test.** `bug_short_outage_behind_proxy_repeats_a_write.py` is expected to fail.

## A small pipeline after a link outage

**Found by** an independent model tester of the fix for late pipelines. It is no regression.

**Symptom.** redis-py sent 300 `SET`s, 14 KB in all, through HAProxy during an outage of 2.5 s, and resent them to another node. The first attempt later revived 106 to 132 deleted keys, in 5 of 5 rounds.

**Cause.** The proxy retransmits the input and the FIN together, so the FIN shows no timeout. The proxy's acknowledgement of the first 128 refusals then counted as a sign of the client's life.

**Fix.** Once the guard has refused a write of a connection, acknowledgements after its FIN prove nothing. The tester's script then held in 6 of 6 rounds.

**Rejected.** Ignoring acknowledgements after every FIN: slowness alone could then refuse the writes of a client that half-closes.

**Cost.** If a client half-closes a connection that has had a refusal, its remaining writes can be refused for equal writes of other connections.

**Test.** `test_late_pipeline_is_dropped_although_a_proxy_retransmits_it_with_its_fin`. Without the fix, it revived 172 of 300 keys.
