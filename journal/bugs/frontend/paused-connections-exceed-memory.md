# The input of paused connections exceeded a small node's memory

**Found by** an independent model tester of the clients, who once saw a node of 128 MiB at 128.5 MiB under 4,096 connections.

**Symptom.** It was far worse with other sizes. When 4,076 connections each sent a `SET` of 4 kB and a `GET`, that node reached 147 MiB.
Pipelines of smaller values took it to 137 to 141 MiB.

**Cause.** A histogram of the connections by stall and buffer size showed two ways around the budget.

| The connection | Held | Why no budget stopped it |
|---|---|---|
| Had finished its `SET`, and waited for memory for the `GET` | The `SET`'s buffer of 8 KiB, with 26 bytes in it | A stream shrank only buffers of over 16 KiB. The connection passed the reserve on, so the budget fell to -17 MiB. |
| Had the start of a request, and received its guaranteed 2 KiB | 4 KiB | The guarantee applied to each receive, not to the input. |

**Fix.** A paused stream moves up to 16 KiB of input into the smallest buffer that fits. Without free memory, a plaintext connection receives only
what fills its 2 KiB.

| One core, 128 MiB, 4,076 connections | Peak before, MiB | After |
|---|---|---|
| The tester's script | 138.6, 139.0 | 128.2 |
| 10 pipelined values of 1,500 bytes | 140.5 | 129.9 |
| 40 pipelined values of 512 bytes | 137.1 | 128.4 |

With two cores, a version of the fix stayed within `memory` at 96, 128, 160, 256 and 512 MiB, and reached 67 MiB at 64. Each figure is one run.

**What remains.** The guaranteed 2 KiB of 4,096 connections are 8 MiB, which no share of `memory` covers. Nodes of up to 128 MiB exceed their limit by up
to 5 MiB if all of those connections wait at once.

| Option | Defect |
|---|---|
| Take 8 MiB from the index | A node of 64 MiB would lose a third of its keys, and a full one could not load its data after an upgrade. |
| Stop receiving while many connections wait | A single `GET` would wait behind other clients' writes. |
| Receive with `MSG_PEEK`, and leave a paused connection's input in the kernel | Not built. It would work, but changes how every stalled request is delivered again, in code that the simulator does not run. |

**Cost.** One copy of up to 16 KiB when a stream pauses, and more receives while the budget is exhausted.

**Tests.** `LimitsTest.PausedPipelinesHoldOnlyTheirGuaranteedInput` and `PausedConnectionFreesTheBufferOfItsLastRequest`. The remainder:
`test_pipelines_of_a_fleet_stay_within_the_memory_of_the_smallest_node`, which is expected to fail.
