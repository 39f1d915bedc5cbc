# Read keys of any slots over RESP

## Problem

A Go or Java ranker has no native client, and needs one command per batch. Pipelined `GET`s worked on any node, but each remote key was an
operation, a queue, a request and a reply of its own: 0.61 M keys/s against 3.71 M sent to the leaders. None was hedged.

## Options

| Option | Result |
|---|---|
| Embed the native client in each core | It has the routing and hedging, but no memory limits: one command can fetch 64 GiB. Local keys would take a socket. Not built. |
| A batched request type in `CommandRouter` | Repeats its retries, reservations and ordering rules for a second kind of operation. Not built. |
| **An optimistic fetch in the batch protocol, with the router as its fallback** | Chosen. |

`RemoteFetch` sends one native frame per leader while the commands wait in the input. They are then parsed again, and take the fetched values
as if those were local. A key without a value, because it is large, moved or unavailable, is forwarded as before. So the fetch has no retry
and no reservation, and its receiver is the existing `BatchSession`. `MGET` and `GETROWS` run their keys through the same stages.

| Rule | Reason | Planted bug |
|---|---|---|
| A pipeline fetches only the first key of each slot. | A held key or a hedge can be read after a later one. | `fetch_reorders_slot` |
| Each reply has its node's catalog version. `GETROWS` awaits that catalog, resolves the name again, and restarts if it has changed. | The receiving node may not know of a drop whose deletes it has just read, or of a publication. | `get_rows_trusts_old_catalog` |
| That check pins the version after the first 128 rows. | With only a check at the end, 18 of 20 publications closed the connection of a streamed reply. | |
| An array is buffered up to 1 MiB. A longer one is streamed, except for its last byte. | Clients take an error inside an array for a value, and 65,536 rows do not fit a small node. | |

## Hedges

The delay and the budget are the client's `HedgePolicy`. Under a hypervisor, a follower answers without its leader only by the caller's clock,
and RESP has none. **So fetches are hedged only in `lease` mode.**

The first version sent the fetching node's clock instead, if that node had a replica of the slot. I reasoned that it was its own witness. That
was wrong: a native read is stale only if the *client's* clock stops with those of two replicas. An independent test paused two guests,
failed the slot over, and got a stale `MGET` in 3 of 3 runs. With that clock, on a busy machine, the slowest `MGET` during a 0.3 s pause of a
leader had taken 2.5 and 5.1 ms.

## Cost

Two runs of `read_costs` on an idle 32-vCPU VM. One of three 2-core nodes received all forwarded commands.

| Batches of 100 | M keys/s | Busy us per key, all nodes |
|---|---|---|
| Pipelined `GET` to the leaders | 5.39, 6.47 | 0.80, 0.65 |
| Pipelined `GET` through one node | 1.78, 2.07 | 2.04, 1.70 |
| `MGET` through one node | 1.76, 1.74 | 1.85, 1.87 |

A lone `MGET` took 140 and 138 us at the p50. Forwarding had cost 3.44 us per key, on another machine with 1-core nodes; no alternating
comparison was made. Twice Valkey's rate per core needs about 0.8 us. A fetched value still crosses two sockets, and no idle profile was taken. Not
tried: answering the slots that the node follows from its own replica, with one confirmation per leader, which would spare three nodes all fetches.
