# Probe the client before a late pipeline runs

## Problem

A client that times out closes its socket and resends elsewhere. Its kernel keeps the unsent part of the first attempt, up to 4 MB by
default, with the FIN behind it. When the node resumes or the link heals, the connection looks open, and the first writes of a pipeline of
1 MB ran over newer deletes before a reply drew the reset. Two tests in `tests/fault/test_late_attempts.py` showed it every time.

## Options

Only the last was built. The others fail on paper.

| Option | Result |
|---|---|
| Refuse only writes that equal one of the silence | A long resend overflows the table of recent writes by itself. Refusing for that gap too would fail every bulk load on an idle connection of a busy cluster. |
| Read ahead until the FIN shows | A 64 MiB node has no 4 MB per connection. A live client's input may never end, so it needs a bound, and a larger `SO_SNDBUF` defeats any bound. |
| Grow the kernel's buffer with `SO_RCVLOWAT` | The same bound. Older kernels allow 3 MB. |
| Send a byte of urgent data, which the client skips | A stack or firewall that ignores the URG flag delivers it as part of a reply. |
| Run one write, and await the acknowledgement of its reply | That write can already revive a key. |
| **Send the first byte of the reply before the write runs** | Chosen. It takes no memory and one round trip, for any amount of queued input. |

A closed socket resets the connection for a new byte, so its acknowledgement proves that the client had not resent by then. Any other
output serves too. `DeliveryTracker` keeps the time of the last such proof, and a pipelined write carries its age. So a connection that
streams is never parked, and neither is one in whose silence the guard has missed nothing.

## The first byte fixes the reply's type

RESP has no neutral prefix. The leader therefore asks for the probe only after it has evaluated the write, and when nothing else stands in
its way. If a fault or a competing write then changes the type, the node closes the connection. It counts as lost, so its resends are guarded.

Pollers of `SET lock 1 NX` would meet that race without any fault. So a conditional write first waits up to 20 ms for the end of
its input, as before, and is probed only if more input is waiting.

A review found that this close is not harmless. The client resends its whole pipeline, and the guard may have forgotten the answered
part. Three causes needed no fault:

| Cause | Fix |
|---|---|
| The disk or index is full. Space was checked after the guard, so this closed the connection every time. | The guard checks the space before it probes. |
| The slot moves, with `resp_topology = "leaders"`. | A probed write is forwarded instead of redirected. |
| A competing write changes a condition. | Such a write is probed only if no earlier reply to a write can be unread. Otherwise it is refused unless its input ends. |

The last fix has a price: a `SET NX` pipeline of over 1 MB, 0.1 to 1 s after the previous one, gets errors if the guard has a gap in between.
What is left is a write that fails between its probe and its commit. No reply is possible then, since every continuation of `+` or `:` is a
success to some client. The close equals a crash of the node at that moment, and falls under the same limit: no bounded table remembers an
answered pipeline of any length.

## Details that were easy to get wrong

- A closed socket still acknowledges a retransmission of bytes that it already had. So `tcpi_last_data_sent` is a proof only on a
  connection without retransmissions. The others compare the acknowledged offset with a mark.
- "The input ends at a command" is no proof for a pipeline. redis-py sends pieces of 6 KB that end at commands, and a healed link first
  carries only one segment.
- A paused node accepts a connection long after its kernel has. `tcpi_last_data_sent` starts at the handshake, which replaces the earlier
  rule for pauses of over 750 ms.

## Single commands

A command that arrived alone was at first not probed, for fear of the cost. With its FIN lost, it revived a key whether or not the guard
remembered the resend (`test_single_attempt_is_dropped_although_its_fin_is_lost`). Linux merges the FIN into a short retransmitted
segment, so the test must prevent that. Single and pipelined writes now follow one rule. The receiver cannot tell a retransmission from a
first segment, and a more compact table of recent writes would only make its gaps rarer.

Three alternating runs of the test build, with three nodes of one core and 512 MiB on three CPUs of an overloaded machine:

| Load | Before | After |
|---|---|---|
| `SET`s on 50 connections, thousands per second | 5.5, 12.7, 12.0 | 10.5, 10.4, 9.3 |
| The same on 900 | 13.6, 17.0, 13.0 | 13.0, 12.8, 12.4 |
| A `SET` after 1 s of silence, beside a bulk load; median in ms | 3.3, 2.8, 1.7 | 3.5, 3.7, 3.1 |
| The same with `NX` | 2.8, 2.3, 2.3 | 25.7, 25.7, 24.3 |

The throughput was lower in five of six pairs, but this noise does not allow a figure.

## Conditional commands

With the wait of 20 ms, a conditional write whose FIN was lost still ran. It is now probed like any other, which deletes that wait. A probe alone would
close the connection of a live client that loses a race for a lock, so the key's other RESP writes are parked meanwhile. Only a connection's
first unanswered write holds its key; otherwise two pipelines waited for each other. A limit of 0.5 s covers an unreachable client. Native writes do not wait.

The first version let every conditional write hold its key, and restarted the examination of each write that waited. With 300 connections on one key,
the probes then ran in series, and writes were refused after 1.5 s in every run. Only a write whose reply type can change holds its key now.
Two more errors showed in the same test. The holder waited for the replies of equal writes, which waited for it. And a write that had been parked
for other evidence was probed with a condition that no longer held, which closed its connection.

## Refusals under overload

`test_concurrent_equal_writes_succeed[60-300-1-2]` failed in 1 of 9 runs with three clusters on one processor, and in none of 9 on two. The guess was a `SET NX` whose probe
is declined. But all 2,405 refusals came from the last rule of `CheckForLateAttempt()`: the write took over 1 s from its start to its arrival at the leader, and an equal one ran meanwhile.
That rule cannot tell a queue from a fault. A probe has [replaced it](../../bugs/frontend/slowness-refuses-equal-writes.md), and six more thresholds have changed.
