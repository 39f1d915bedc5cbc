# Row updates on the leader

## Problem

Trainers could only get and put. With 16 trainers of a DLRM-style model on Zipf data, 33% of the row updates were overwritten, and 85% in
the 100 hottest rows. The AUC fell from 0.715-0.721 to 0.698-0.702. Compare-and-set is exact, but 400 threads needed 8.8 puts per update
and reached 12% of the rate of puts. A condition that read flash also held every other key of its slot.

## Where to compute

| Option | Result |
|---|---|
| Compare-and-set in the client | See above. |
| Log the delta, and let each replica apply it | Three flash reads per cold row. Replay would no longer be idempotent, and the cleaner would have to merge chains. It would halve Adagrad's log bytes. Not built. |
| **The leader computes, and logs a plain put** | Followers, recovery, copies, repair and the cleaner are unchanged. The request table already deduplicates across failovers. |

The state follows the row in the same value, so that everything which copies a value keeps it. A value without state is valid too, so puts and
imports need no knowledge of optimizers. The cost is that Adagrad's state takes half of its table's cache.

## Flash reads

| Option | Result |
|---|---|
| Hold the slot's queue, as conditions did | One read per slot at a time. |
| Read on the receiving core, and send the value to the owner | Needs a copy, and a check of the epoch, the location and the segment's generation. Not built. |
| **Move the write to a queue of its key (`ValueLoader`)** | The owner decides within the read's completion, before any segment can be reused. An equal location then proves that the value is current. |

A RESP connection is promised the order of its writes within a slot, so those still wait. A native client orders no overlapping calls.
A core has at most 256 such reads, since a congested reader stalls gets. Beyond 16 they are bulk lookups. Neither limit was tuned.

## Smaller decisions

| Question | Choice and reason |
|---|---|
| Waiting updates of one row | They are applied in order to one buffer, and share an entry. Adagrad is not linear, so they are never summed. |
| Equal IDs in one call | The client sums them over the whole call, as PyTorch does. Summing per batch would make the result depend on the batch size. |
| 16-bit rows | The first design refused optimizers on them, because steps below half a unit in the last place vanish. Stochastic rounding keeps them on average, and is safe because only the leader computes. |
| Initial values | The client computes them for gets, so a lookup writes nothing. They ignore the table ID, which a restore changes. |
| Arithmetic | Eigen has both 16-bit types and needs no run-time library. With SSE2 only, the Adagrad kernel is 0.6% of the nodes' samples, so run-time dispatch would gain nothing. |
| The failure of a retry | An overflow is logged as a failed condition, so that a late first attempt cannot succeed. The entry type has only two bits, so a retry that meets a wrong row size gets an unknown outcome. |

## Checks

`UpdateWorkload` gives each update its own element, and compares a shared element with a serial replay of Adagrad.

| Trap | Planted bug | Caught by |
|---|---|---|
| Absorbed request IDs are forgotten | `forget_absorbed_requests` | Simulator, 2 s |
| A retry joins a run | `absorb_duplicate` | Simulator, 12 s |
| The client repeats under a new ID | `retry_without_deduplication` | Simulator, 2 s |
| A run keeps one update, or absorbs a failed one | `run_keeps_one_update`, `run_absorbs_failed_update` | Simulator, first seed |
| The uncommitted value or the state is ignored | `condition_ignores_uncommitted`, `update_resets_accumulators` | Simulator, first seed |
| A stale read is trusted, a forgotten ID counts as new, or a pipeline overtakes a read | `trust_stale_flash_read`, `treat_forgotten_request_as_new`, `pipeline_overtakes_flash_read` | Scripted scenarios only. Each passed over 100 random seeds. |
| A late first attempt joins a run | `absorb_late_first_attempt` | Scripted scenarios |

Independent testing found one bug. A row call stops after a failed batch, and gave that batch's status to the unsent rows. One overflowing
row thus marked 33,616 healthy ones as out of range. Failures that a row's value causes no longer stop the call.

## Measurements

On a busy machine, with three 1-core nodes and the trainers on three CPUs:

| 16 trainers, row-wise Adagrad | AUC for seeds 1, 2 and 3 |
|---|---|
| Get, then put | 0.6992, 0.6984, 0.7017 |
| The same under one lock | 0.7206, 0.7149, 0.7172 |
| `apply_gradients` | 0.7199, 0.7146, 0.7201 |

After 200 steps with repeated IDs, the largest difference from PyTorch was 1.1e-6 for SGD and 2.4e-7 for Adagrad.
In one run of `python3 -m benchmarks metric update_faults`, none of 2.3 M updates of 16 writers and 2.1 M of 400 was lost, repeated, failed or unknown.

A profile of 16 uniform writers on that machine gave these costs in samples per row, relative to a put of 128 floats:

| Update | Cost | Where the difference is |
|---|---|---|
| SGD | 1.21 | The index lookup, which is not prefetched, is 3.4% of the samples. Copies rise from 1.9% to 3.2%. |
| Adagrad | 1.53 | Its value has 1,024 bytes on three replicas, against the put's 512. Copies are 4.0%, the lookup 3.1% and the arithmetic 0.6%. The rest is spread over the write path. |
| SGD with a time to live | 2.04 | Searches of index leaves are 4.0%, since the expiry time is in a second table, and slot clocks 3.2%. |

That profile precedes the admission of writes in blocks. The next step is to prefetch the lookups of a block's updates in `WriteAdmission::ContinueBlock()`.

`python3 -m benchmarks metric row_updates` compares the operations. On an idle machine, before blocks, `add_rows` with 400 skewed writers reached 1.0, 1.0
and 0.8 of the rate of puts. The CPU figures of those runs were not kept. With blocks, two runs on the busy machine gave the following; a third
printed nothing within its limit of 55 s.

| Update | Rate against puts, 400 skewed writers | Their CPU against a put | CPU with 32 uniform writers |
|---|---|---|---|
| `add_rows` | 0.84, 1.01 | 1.18, 1.07 | 1.12, 1.34 |
| SGD | 0.60, 0.70 | 1.56, 1.50 | 1.23, 1.46 |
| Row-wise Adagrad | 0.64, 0.67 | 1.53, 1.63 | 1.26, 1.54 |
| Adagrad | 0.50, 0.58 | 1.99, 1.90 | 2.20, 1.93 |
| SGD with a time to live | 0.57, 0.60 | 1.78, 1.76 | 1.70, 1.88 |

The target of 1.3 is missed. SGD does the work of `add_rows`, so their difference is unexplained; the variants run in a fixed order, which may favor the first.

Median milliseconds per Python call, in one run on the busy machine:

| Client and rows | `put_rows` | With `if_equal` | `add_rows` | `apply_gradients`, row-wise |
|---|---|---|---|---|
| `Client`, 1 | 0.8 | 0.7 | 0.7 | 1.1 |
| `Client`, 10,000 | 80 | 133 | 78 | 80 |
| `AsyncClient`, 1 | 1.5 | 3.7 | 2.4 | 1.4 |
| `AsyncClient`, 10,000 | 79 | 97 | 96 | 132 |
