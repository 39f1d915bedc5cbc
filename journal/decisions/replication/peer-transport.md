# The peer transport

## Problem

Replication sends millions of small messages between pairs of loops. A machine may have thousands of
links, most of them idle. A dead connection must be noticed in seconds, but a slow or paused
receiver must not be mistaken for one. These options were compared by reasoning, not measurement.

## Detecting a dead connection

| Option | Why not |
|---|---|
| Periodic pings | An idle link costs timers and packets |
| A ping after a silent second | It queues behind the backlog, and a receiver that has paused its input never reads it |
| `TCP_USER_TIMEOUT` | The simulator could not run it, and it misses a process that is stopped |

Chosen: every message is the probe. The receiver answers with a keepalive unless it has sent something
anyway, and keeps doing so while it is paused. The sender counts silent ticks, not elapsed time, so
that its own pause does not close healthy connections. `Send()` reads no clock.

After simultaneous dials a link has two connections. In seed 410463 both had been black-holed while idle, and a seal waited 2 s for
each in turn. A silent connection now takes the other with it. Messages in transit on a healthy second one are then lost, which
every sender tolerates.

## Other choices

- **The dialer proves first.** That costs one more round trip per connection than answering a hello
  with a proof, but a stranger who connects gets no HMAC to guess the secret against.
- **Simultaneous dials keep both connections.** Closing one by a tie-break would lose the messages
  already sent on it, at exactly the moment when two nodes start talking.
- **A newer incarnation is announced to all loops.** Otherwise a link would keep a working connection
  to an old process that is still alive on another machine, and never dial the new one. A node
  remembers the newest incarnations until it exits, so incarnations must never decrease.
- **The size has its own check.** A damaged size would otherwise stall the link while the receiver
  waits for up to 3 MiB.

## Cost

One loop sends to another over loopback, on a shared AMD EPYC VM, three runs of 0.5 s:

| Message | Millions per second |
|---|---|
| 32 bytes | 13.9, 15.3, 13.0 |
| 544 bytes | 3.5, 4.2, 3.6 |
