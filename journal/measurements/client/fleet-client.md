# One caller against 200 endpoints

## Why

Every other case has 3 to 24 nodes, or 200 that compete for the caller's CPUs. In the fleet a batch is about 39 messages of one to three keys,
the caller's caches are cold, and some node is always late. `python3 -m benchmarks metric fleet_client` measures that shape.

## An earlier study of transports

These floors were measured on a shared Xeon VM, for 39 messages and 100 batches/s, in us. They decided that the client keeps TCP and epoll.

| Design | Client CPU | p50 | p99 |
|---|---|---|---|
| TCP, epoll | 286 | 291 | 528 |
| The same on loopback | 404 | 408 | 736 |
| TCP, io_uring | 308 | 310 | 629 |
| TCP, AES-GCM | 413 | 418 | 786 |
| UDP | 232 | 270 | 440 |
| UDP, AES-GCM | 366 | 475 | 807 |
| AF_XDP, which needs privileges | 103 | 254 | 403 |
| Six UDP relays, at 86% more server time | 149 | 254 | 422 |
| slotkv 0.3.0 | 431 | 437 | 807 |

## Design

| Choice | Reason |
|---|---|
| The floor speaks the batch protocol to the same mock, with the same cover and OpenSSL | The study had a protocol of its own. Now both callers send the same bytes, so their difference is the library's work. |
| The floor merges, routes and encodes before its timing starts | No real client can, so it is a strict floor. |
| Several callers of each kind run at once, each on its own CPU | One caller yields 100 samples per second. Noise of the host then also affects both kinds alike. |
| Latency counts from the intended time, without the harness's own work | A batch waits for the one before it, but not for the check of that one's rows. |
| The slot map comes from `PlaceInitialSlots`, and keys from a Zipf law over 20 billion | That gives the 39 messages that 200 real nodes showed. |
| The mock runs the node's `ClientClock` on each claim | A reply is delayed by 60 us exactly if the claim leaves no lease. A worse claim of the client thus costs latency here too. |
| A follower refuses a key, and for the results below held it for 60 us, with the probability that it is between an invalidation and a commit | The key's update rate follows from its rank and 2 M updates/s. The 60 us and the commit interval of 2 ms are assumed, not measured. |

## What failed

The study kept protocol input off the sender with busy-polling NAPI threads, which the kernel of the idle machine lacks. Now one process per
receive queue polls a socket of that queue without blocking.

The first runs showed a p99 of 4.7 ms with TLS, three times the floor's. I suspected a lock in the client. In fact the floor's process was still in
its 800 handshakes, which stalled the mock. Both processes now connect before either measures.

## Results

Three alternating runs with `--trial-seconds 1` on an idle 32-vCPU AMD EPYC VM, in us. Each has 1,200 batches per cell. "Before" is `a9bcbfd`. "After" is `0f1df86`, with
[the node ranking](../../decisions/client/hedging.md) and [the cold path](../../decisions/client/cold-path.md). Bare TCP ran beside the latter.

| | Before | After | Bare TCP |
|---|---|---|---|
| p50 | 494, 412, 465 | 397, 381, 389 | 383, 377, 393 |
| CPU time | 643, 555, 624 | 547, 528, 539 | 382, 378, 395 |
| p99 with late messages | 1,278, 1,081, 1,065 | 758, 696, 733 | 741, 676, 766 |
| The same, from leaders | 5,505, 4,686, 4,686 | 954, 1,122, 971 | 1,294, 1,237, 1,327 |
| The same, with the cover and TLS | 2,015, 1,696, 1,688 | 1,712, 1,540, 1,606 | 1,589, 1,327, 1,516 |

The library has its default of three send threads, and bare TCP has one thread. That is how the library matches it at 1.4 times the CPU time, and beats it from leaders.

An earlier series, on another idle VM, had the node ranking without the cold path. These are its ratios to bare TCP.

| | Before | The ranking alone | The same, without send threads |
|---|---|---|---|
| p50 | 1.30, 1.32, 1.32 | 1.31, 1.23, 1.28 | 1.41, 1.40, 1.41 |
| p99 with late messages | 1.83, 1.58, 1.37 | 1.99, 1.21, 1.34 | 1.34, 1.32, 1.42 |
| The same, from leaders | 3.61, 3.59, 3.34 | 1.12, 0.95, 1.12 | 1.13, 1.33, 1.21 |
