# Work that 0.4.0 leaves out

Three changes were written, but had not passed the whole of CI when the release was cut. Each changes simulated code and so
shifts every seed, while three planted bugs are caught by only a few seeds. They stay on branches.

| Branch | Content | Unchecked |
|---|---|---|
| `quota/tables` | Rows, bytes and traffic per table; `table set --max-bytes` | Its cost to the main job; the whole test suite |
| `wip/priority` | Batch priority, rack-local reads, dumps at batch priority | The whole test suite |
| `wip/fleet` | Moving a busy slot without holding writers, a shorter delay trial, eight partitions by default, and a partial fix of suspensions under overload | Linters, cluster tests, a run on 48 machines |

The wrong guess was that eight builds, a soak and CI could share 32 processors: the load reached 300, and CI had run half
of its cluster tests after 31 minutes.
