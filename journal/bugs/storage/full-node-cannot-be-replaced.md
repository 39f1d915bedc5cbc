# An empty node could not replace a full one with equal settings

**Found by** an independent model tester of storage, for the index, and by a compatibility test, for the disk.

**How it showed.** Each restart with a full index admitted 1 to 3% more keys, and after six an empty node left 27 to 54 slots degraded. An upgraded node accepted 4 MiB more than a new directory holds.

**Cause.** A node that cannot shrink to what a new node gets keeps the difference, and derived the limit for clients from what it had kept. The index keeps its present keys plus a reserve. A directory
from before `slot_maps` counted against `disk` keeps all of its segments.

**Fix.** Both limits for clients are those of an empty node with the same settings. What a node has kept serves only its recovery and the entries that it follows.

**Cost.** A full, upgraded node refuses puts up to 4 MiB of disk earlier.

**What remains.** A node that an earlier release had filled beyond these limits keeps its data, and an empty node with equal settings cannot take all of it. That node would have to exceed `memory` or `disk`.
`test_empty_node_replaces_one_that_was_filled_to_an_earlier_limit` fills the nodes with 4 MiB more `disk`, which is the limit of 0.2.0, and is expected to fail.

**Tests.** `LimitAfterShrinkingDoesNotDependOnThePresentKeys` and `test_empty_node_replaces_a_full_upgraded_one`.
