# The cost of a batch to a caller with cold caches

## Problem

A ranking server calls 100 times per second, and its model evicts the caches in between. In [`fleet_client`](../../measurements/client/fleet-client.md),
the library took 1.4 times as long as bare TCP with the same messages, or 1.3 times with its send threads. Its profile was flat. The time went to the
first load of each link, request, list node, connection, socket and buffer, about 15 dependent cache misses per message.

## Changes

The times are us per batch under `perf`, from single runs on a busy machine, where a whole batch took about 1,000. Only their proportions mean anything.

| Change | Part | Before | After |
|---|---|---|---|
| One table of 8 bytes per slot replaces three, and is prefetched for all keys | Routing | 23 | 7 |
| The links of a batch are prefetched together, in three stages | Queueing and encoding requests | 81 | About 25 |
| The send queue is a ring, not a list | `SendNext` | 13 | 6 |
| A set of witnesses keeps its size | `IsQuorum` | 4.5 | Under 3 |
| These four together | All of user space | 275 | 205 |
| Small replies share one buffer, and their links are prefetched | All of user space, with the next row | 205 | 146 |
| Link timers are a flat array, and a hedge timer runs none | Timers | 22 in an earlier profile | Not in the profile |

## What failed

Prefetching each connection's own input buffer before its `recv()` took 27 us out of the kernel's copy and added 20 to the caller. The shared buffer replaced it.

Two changes for TLS gained less than the noise, and were dropped. The p50 in us, in four alternating runs on the busy machine:

| Variant | p50 | Cost |
|---|---|---|
| Unchanged | 843, 811, 872, 851 | |
| OpenSSL keeps its record buffers | 860, 798, 831, 794 | 33 KiB per connection |
| A prefetch of the `SSL` object before each write | 860, 843, 835, 782 | It guesses the size of an opaque type. |

## What remains

| Profile, on the busy machine | Kernel | Library | OpenSSL, with its allocations and copies |
|---|---|---|---|
| Plaintext | 82%: `send()` 52, `recv()` 20, `epoll_wait()` 6 | 18%. The cover has 2%, and no other function over 1%. | |
| TLS, roughly | 48% | 12% | 39% |

The floor pays the first and the last column too. With TLS, a p99 below 1 ms on these machines therefore needs fewer messages, parallel encryption or a faster OpenSSL.

## Not tried

| Option | Reason |
|---|---|
| Links and requests in one array, with inline items | Prefetching overlaps the same misses, and keeps stable addresses. |

## Encrypting on the send threads

The thread that sends a socket's output now also encrypts it, under a lock per connection, since one `SSL` object serves both directions.
These are three alternating runs of `fleet_client` with late messages and TLS on an idle 32-vCPU VM, in us. The mock now refuses invalidated keys, as nodes do.

| | Before | After | Bare TCP, beside "After" | Plaintext |
|---|---|---|---|---|
| p50 | 770, 741, 770 | 717, 651, 631 | 774, 684, 664 | 412, 397, 385 |
| p99 | 1,475, 1,303, 1,466 | 1,343, 1,188, 1,180 | 1,614, 1,401, 1,188 | 688, 737, 700 |
| CPU time | 914, 860, 899 | 995, 898, 871 | 777, 683, 651 | 557, 540, 522 |

**The target of 950 us is missed,** also by bare TCP. OpenSSL adds about 300 us of CPU time to either caller, where the cipher alone needs 127. Decryption is still serial,
and the hedge delay grows with the wait that it causes. The remaining options are the [own record layer](../security/tls.md), which was rejected for safety, and a newer OpenSSL.

## The probe of a single get

A get of one key sends a second message, to a [witness](../clocks/joint-pauses.md). I looked for a way to drop it, and found none that keeps the guarantee.
If the client and the leader stop together between two calls, then a call that hears only from the leader has the same states and messages as one without
the pause. So evidence from earlier calls, or a probe in every tenth call, lets a stale read through. The leader can fetch the evidence instead, but that confirmation
is a second round trip in sequence. The probe stays, and is sent after the get.

The p50 in us of `slotkv-client-bench`, in three alternating runs against the same three nodes of an idle VM:

| | Before | After |
|---|---|---|
| One key | 24, 24, 23 | 23, 24, 22 |
| One key with `read_mode = "lease"`, which needs no probe | 17, 14, 17 | 14, 17, 17 |
| 100 keys | 51, 52, 55 | 60, 41, 51 |

A later series compared this with bare TCP, whose client uses epoll and whose peers poll. The p50 in us, in three runs on an idle VM:

| | One message | With a probe | Difference |
|---|---|---|---|
| Bare TCP | 15.6, 11.2, 15.1 | 18.9, 19.9, 21.3 | 3.3, 8.7, 6.2 |
| slotkv | 17, 17, 15 | 22, 23, 23 | 5, 6, 8 |

So the probe costs what a second `send()` and `recv()` cost on loopback, and a get takes 1.15 times that floor. Three more ideas failed on paper.

| Idea | Flaw |
|---|---|
| Witnesses push their clocks | A pushed time can have waited in the socket since before the pause. |
| No probe from a client that detects no hypervisor | It would help only physical clients of virtual nodes. Nodes without a hypervisor already select `lease`, which needs no probe. |
| A send thread sends the probe | Waking it takes longer than the get. |
