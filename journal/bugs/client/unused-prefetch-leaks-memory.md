# One unused prefetch retained the IDs of every later step

**Found by** an independent model tester of training: 65,729 bytes per step of 8,192 IDs, after a loop that left its last prefetch unused.

**Cause.** Each step appended its IDs to every pending prefetch, and a prefetch was evicted only by 16 newer unused ones.

**Fix.** A prefetch has one Boolean per element of its input.

**Rejected.** Discarding a prefetch after a count of updates. A module that serves 30 features takes 30 updates per batch, so any small count would discard useful prefetches.

**Test.** `test_unused_prefetch_retains_no_memory_per_step`.
