# The client: threading, retries and CPU cost

## Problem

A 100-key batch reaches about 79 of 200 nodes, so the client's cost per message and per key is paid
by 3,000 ranking servers. A single get should take at most 1.5 times a bare polling TCP round trip.
The retry logic carries the exactly-once promise, so the simulator has to run it unchanged.

## Who does the I/O

Waking a sleeping thread costs more than a loopback round trip, so an I/O thread that serves
synchronous callers cannot meet the target. Instead one mutex guards a sans-I/O core, a submitter
sends on its own thread, and one thread at a time polls. A synchronous caller takes the poller role
if it is free. The background thread polls only while asynchronous calls are outstanding.

p50 of one 512-byte get against a polling echo thread on loopback, 30,000 calls, three alternating
runs, on a 32-core machine shared with builds (noisy):

| Caller | p50 in us |
|---|---|
| Bare `send` and polling `recv` | 17.5, 16.7, 16.8 |
| Synchronous, polls itself (chosen) | 16.0, 18.6, 18.0 |
| Asynchronous; the spinning background thread completes it | 18.9, 22.6, 22.4 |
| Synchronous, `spin_duration` = 0 | 44.1, 44.1, 42.2 |

The first version also woke the background thread to finish a map refresh after a synchronous call
had timed out. That would make the next synchronous caller a follower of that thread. It was removed
without measurement: the next call does the same work.

## CPU per key

The core alone over in-memory connections: 100 distinct 16-byte keys per batch, submission plus reply
handling, three runs each, same machine.

| Case | ns per key | After removing the clock read per reply |
|---|---|---|
| 3 nodes, empty values | 42, 37, 36 | 48, 50, 49 |
| 3 nodes, 512-byte values | 51, 52, 49 | 57, 58, 58 |
| 200 nodes, empty values | 108, 118, 122 | 103, 104, 104 |

The change cannot affect the 3-node rows, which got slower, so the second column ran under more load
and understates its gain. At 200 nodes the cost is per message, and is about 1% of that message's
system calls. There were no allocations in 100,000 batches at 3 nodes, and 87 at 200 nodes, where
request vectors still grow to their largest size.

## Retries

- Each write counts its attempts that were sent and not refused. While the count is positive, a retry
  keeps the request ID and any failure is `kUnknownOutcome`. At zero, an attempt gets a fresh ID, so a
  write that waited through a long outage is not refused for an old timestamp.
- Items are sent only after the handshake. Pipelining them behind it would save one round trip per
  connection, but would turn each write to a dead node into an unknown outcome.
- A tag is reused only after all its results have arrived or its connection has closed. A generation
  counter in the tag was rejected: after wrapping around, it would hand a late value to another key.
- The refresh trigger is the age of a call, not the silence of a connection. A leader that is cut off
  from its peers still answers clients for other slots. A timeout triggers it too, since a caller with
  a 1 ms timeout never has an old call.

## The resulting rules in 0.4.0

### Failures

The client retries until the timeout, so a failover or migration appears as a delay.

| Event | Reaction |
|---|---|
| Redirect | Resends to the named leader and refreshes the slot map. |
| Lost connection | Reconnects, with backoff up to 200 ms, and refreshes the map. |
| A call is 200 ms old, or timed out | Asks a random responsive node for a newer map, at most every 25 to 50 ms. |
| A newer map | Re-routes keys that wait at a former leader, without waiting for its reply. |
| No input for 2 s while a reply is due, despite a probe after 0.5 s | Closes the connection and reconnects. If 64 KiB or more were unanswered, the link may be slow: for the next 10 minutes such requests get twice the time, up to 256 s, unless one is answered within 2 s. |

Each write carries a request ID. After an attempt with an unknown outcome the client resends the same
ID, and the slot applies it only once. If the slot no longer remembers IDs that old, the status is
`kUnknownOutcome`. The ID's timestamp follows the highest time that a node has reported, so no wall clock has to be
accurate. Repeating a call yourself uses a new ID and may apply the write twice. To repeat a write after a crash, store the
result of `CreateWriteId()` first, and pass it as `WriteItem::id` with `is_repeated`.

### Threads and memory

Every method is thread-safe. A caller sends its own requests unless a send thread is awake, and a
synchronous caller also receives the replies unless another thread is already doing so. Completions run
on the background thread or on any thread inside the client. They may start calls, and must not block or throw.

A connection has at most 8 MiB or 16,384 messages awaiting replies. Further keys wait in the client
without a copy of their values; the caller bounds the number of outstanding calls. Buffers are pooled.
A node slows bulk writes by pausing their connection, so use another client for reads that must not wait.
