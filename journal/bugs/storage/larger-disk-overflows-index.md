# A node with a full index did not start after `disk` was raised past 64 GiB per partition

**Found by** an independent model tester of storage. No data was lost, and the former `disk` still started.

**Cause.** An entry of the index has 18 bytes while a partition's file has at most 64 GiB, and 20 beyond that. A full index then exceeds `memory`.

| Option | Verdict |
|---|---|
| Choose the width from the largest `disk` that the directory allows | Nearly every node would hold a tenth fewer keys, and existing full ones would not start. |
| Exceed `memory` | Under a cgroup limit, the kernel kills the node. |
| Refuse, and name the cause | The first answer. A raise on all nodes at once, as in an upgrade, then stopped the cluster. |
| Start with the former size if the index overflows | Chosen. A stored partition count overrides its setting in the same way. |

**Fix.** A larger size is stored only after a successful recovery. If the recovery runs out of memory while `disk` exceeds the stored size, the process logs an error and starts again with that size. The second start cannot do so again.

**Cost.** The recovery runs twice, at every start until the settings are corrected.

**What remains.** The disk of such a node does not grow until `memory` is raised too, and only its log and its capacity show that.

**Test.** `test_full_index_keeps_the_former_disk_until_memory_is_raised`. My first version filled a node of 64 MiB, and passed through no overflow: nodes of up to 160 MiB still have room for the wider entries when they refuse puts. The tester's script needed 416 MiB and 15 million keys, and holds now. The test lowers `memory` instead.
