# A node with a full index does not start after `disk` is raised past 64 GiB per partition

**Found by** an independent model tester of storage. **It is open.** No data is lost, and the former `disk` still starts.

**Cause.** An entry of the index has 18 bytes while a partition's file has at most 64 GiB, and 20 beyond that. A full index then exceeds `memory`.

| Option | Verdict |
|---|---|
| Choose the width from the largest `disk` that the directory allows | Nearly every node would hold a tenth fewer keys, and existing full ones would not start. |
| Exceed `memory` | Under a cgroup limit, the kernel kills the node. |
| Start with the former size if the index overflows | The node would ignore a setting. It would also have to repeat its recovery. |
| Refuse, and name the cause | Done. The error had named only `memory`, `cores` and TLS. |

**Test.** `bug_larger_disk_overflows_index` is expected to fail.
