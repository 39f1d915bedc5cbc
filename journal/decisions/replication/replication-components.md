# The components of the replicator

## Problem

Replication was one class spread over 16 files. More than 100 functions took a `Context` of about 30 public fields, and any of them
could change any field of a `Replica`. Three files assigned a follower's mode. Calls ran in cycles, so no part could be read or tested alone.

## Options

| Option | Result |
|---|---|
| One class with private state | Not built. It would be the same 100 functions under another name. |
| A `Replica` that is a variant of follower, pending leader and leader, with the logic in those types | Not built. Most steps also use state of the core, such as streams and sweeps, and writes and grantees outlive a role. |
| Classes that receive every dependency separately | The constructor of `MapApplier` would take 20 arguments, of which eight are the same everywhere. |
| **Classes that receive those eight as one `CoreServices`, and each other separately** | Chosen. `CoreServices` has only references to the clock, tables and queues, and the map is read-only through it. |

The members of `Replicator` are declared in dependency order. Four cycles had to be broken:

| Cycle | Resolution |
|---|---|
| Streams call the follower, and the commit rule calls the streams | `StreamSender` is below the commit rule, and `StreamReceiver` above the follower. |
| The log sender queues replays, and a replay ends by sending the rest of the log | `TransferQueue::SendMissingEntries()` does both. |
| A grant advances the commit, and a commit asks grantees to invalidate | `Grantor` returns whether the caller should advance the commit. |
| Admission evaluates conditions, and a flash read resumes admission | `ConditionEvaluator` (now `ValueLoader`) takes a callback. |

A component's state for one slot stays inside `Replica`, because a table per component would add cache misses to each put.
`SingleWriter<Value, Writer>` makes the compiler reject a change by any other class. `Progress` and `Leadership` have named transitions.

The change passed the scenario tests, their 47 planted bugs and 5,400 simulator seeds at the first attempt. It was not timed by itself.

## Layers and a dispatch table

By release 0.3.0 `Replicator` had 29 components. `MapApplier` and `MessageDispatcher` took 16 arguments each, and 40 message types were
dispatched by numeric ranges and four switches, each with its own check of the message's size.

| Option | Result |
|---|---|
| Merge components into a few large classes | Not built. It restores the shared mutable state that the components removed. |
| Group by directory (streams, leases, transfers) | Not built. The groups would call each other in cycles: the committer needs the grantor, which the follower's committer precedes. |
| **Group by dependency order: `LogLayer`, `LeaseLayer`, `RoleLayer`** | Chosen. `Replicator` has six collaborators, and no constructor has more than eight arguments. |

A row of the table in `message_dispatch.cc` names a message's struct, its fencing and its handler. The size check is written once. A
truncated commit notice or copy reply used to be handled with zero fields, and is now ignored.
