# Requests that have expired

## Problem

A ranker abandons a batch after some tens of milliseconds, but a node held its reads and writes for up to 3 s during a
failover and then executed all of them. A node that resumed after a pause worked through its sockets, up to 16,384 frames
per connection. The client also sent the requests of a call whose timeout had passed if its timer had not run yet, which
turned a write that could have failed cleanly into an unknown outcome.

## Where a deadline is checked

| Check | Result |
|---|---|
| Client, before it sends a request | The call ends with `kTimeout`. |
| Node, when it begins a frame | One `kOverloaded` error, and no lookup. It costs one reading of the clock per frame. |
| Node, before it repeats a held read | `kUnavailable` |
| Owner core, before it appends a write, held or not | `kUnavailable`. An appended write is never refused. |

All of these are existing retryable refusals, so an estimate that is too early costs a retry and never a wrong answer.
A flash read that has been queued is completed: that queue is bounded, and the value still fills the cache.

A read that is held for its slot's leader is examined every 100 ms, not at its deadline. One pass visits all waiters,
so a pass for each deadline would be quadratic in exactly the situation that this is for.

## From a timeout to a deadline

| Option | Verdict |
|---|---|
| An absolute Unix time | A client whose clock is 50 ms behind would have every request refused. |
| Arrival plus timeout | Never too early, but blind to the socket, which is where the backlog of a paused node is. |
| **Also bound the send time by the connection's earlier requests** | Sees the socket, and needs only the clocks' rates. |

The bound allows 10/9 for drift, so after a pause it misses the expired requests of the last tenth of it. It also has a
failure of its own, found while writing the tests: after a client's virtual machine has stopped for a minute, each of
its requests looks a minute old, for nine minutes. Discarding a real backlog takes no lookups and is quick, so
the estimate starts again after 100 ms in which every request has arrived expired.

A client that may share the node's clock sends no send time, and gets the second option. RESP has no timeouts.
