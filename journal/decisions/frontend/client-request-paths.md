# One read path and one write path for two protocols

## Problem

RESP needs replies and effects in order. The batch protocol needs the opposite: a held slot or a flash read must not
delay other keys. Both must reach the staged lookup, and a request may have to wait for any of eight reasons.

## Decisions

**A request that cannot start stays in the stream.** The connection pauses, and decodes the request again when it
resumes. The alternative, a queue of parsed commands with dependency tracking, was not built: it copies every waiting
request and needs its own memory bound. Stalled bytes keep their arrival time, so one confirmation covers a pipeline.

**A held RESP read is a barrier.** Later replies could not be sent anyway, so only overlap is lost, and no command can
overtake the read. Flash reads are not barriers, or a pipeline under one hash tag would have a queue depth of one. That
leaves one hole: a corrupt record repeats the lookup after later commands have started. Such a read gets `TRYAGAIN`
unless it is the connection's last command.

**Writes are pooled one by one, and a batch is a linked list whose head is the task.** The first design had one buffer
per batch. A single held write would then pin its whole batch for 3 s and delay the results of the others. Writes to
held slots do not count against the write window, for the same reason.

**A stage has 128 keys and is looked up in chunks of 32.** The reply's size is then known, so a 100-key batch costs one
reservation and one frame, and values are copied once, from the cache to the output. A stage has since
become one chunk (read-throughput.md).

**Topology replies, `INFO` and `DBSIZE` are built on the control loop.** They take time in proportion to the map or to
the 16,384 slots, which is too long for a serving core.

## Measurements

One serving core, 1 M cached keys, uniform batches of 100, closed loop, one 4 s run each under `perf record`, on a
32-vCPU machine with a load average of 35. The rates are noisy; the shares are the useful part.

| | Batch protocol | Pipelined `GET` |
|---|---|---|
| Lookups per second | 2.2 M | 1.9 M |
| Kernel | 50% | 48% |
| Index lookup | 33% | 29% |
| `memmove` | 5% | 4% |
| Slot hash | 3% | 3% |
| Parsing, gating and encoding (symbols above 0.5%) | 5% | 13% |

What separates this from the ceiling of 4.9 M/s is in the kernel and in the index's cache misses.

## Failures

- Staged keys of inline commands pointed into the parser's scratch space, which the next command overwrote, so a
  pipelined inline `GET` could return another key's value. A test of slow clients found it by accident. Unquoted words
  now refer to the input, and a command with quoted words is not staged.
- `CLUSTER SLOTS` names each node as both leader and follower. redis-py 4.3 and 7.4 keep the first role that they see,
  so their list of primaries is incomplete. Commands with keys are routed correctly. Listing only leaders would hide
  the replicas from operators, so the followers stayed at first; see [stock-clients.md](stock-clients.md).
