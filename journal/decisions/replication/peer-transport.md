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

## The resulting rules in 0.4.0

A message is delivered at most once. Messages stay in order while their connection works, and those
in transit are lost when it fails. Both directions share a connection. After simultaneous dials
there are two: each side receives on both, and sends on the one that it established first. Two control
loops instead both send on the one that the lower node ID dialed, and close a connection after 30 to 40 s
without a message.

A side that has received a message and sent nothing since sends a keepalive within 250 ms. So does
a side that has stopped reading, every 250 ms. An idle link sends no frame.

Both sides select the congestion control CUBIC, if `net.ipv4.tcp_allowed_congestion_control` lists it. With BBR, a copy
keeps a short queue overflowing, which also drops heartbeats.

| Limit | Value | Past it |
|---|---|---|
| Handshake | 2 s | The connection is closed |
| Handshakes in progress at an acceptor | 1,024; fewer on a small node with TLS | The oldest is closed |
| Silence after sending | 2 s | The connection is closed, and so is a second one of the link |
| Such silences of a link within 10 s | 1 | Connections dialed in the next 10 s have a maximum segment size of 1,220 bytes, in case the path drops larger packets |
| Age of a dialed connection when the peer connects too | 1.5 s | The dialed connection is closed |
| Unsent bytes of a link | 4 MiB | New messages are dropped |
| Reconnection backoff | 2 ms, doubling to at most 128 ms | Messages are dropped meanwhile |
| Dials since the last message | 32 | The link waits for the next message |
