# Open: an isolated node notices no outage, and an idle connection never forgets one

**Found by** an independent model tester of the [fix for link outages behind a proxy](proxy-hides-a-client-timeout.md). Both causes were read, not confirmed, and no fix was tried.

| Trigger | Effect | Cause | Idea |
|---|---|---|---|
| A forwarding node without a replica of the slot is cut off from everything before its reply reaches HAProxy. The client times out, and resends after the outage. | A deleted key returned in 7 of 9 rounds of an outage of 3.15 s, and in none of 13 with other lengths or slots. The code before that fix has it too. | The node samples a socket's retransmissions only when a replica asks, and the first acknowledgement resets them. | Sample unacknowledged sockets on a timer, or read `tcpi_total_rto` of Linux 6.7. |
| A client reads a reply that an outage has delayed, idles, and closes cleanly. | The next equal write gets `UNKNOWNOUTCOME` once, in 4 of 4 runs. That is a cost of that fix. | Only a later command proves that the client has read the reply. | Forget the outage once the connection has outlasted it by a second, if no proxy keeps it open for as long. |

**Tests.** `bug_isolated_node_behind_proxy_repeats_a_write` and `bug_idle_connection_after_outage_refuses_a_write` are expected to fail.
