# The smallest nodes accepted 736 clients instead of 4,096

**Found by** an independent model tester of the input guards.

**Cause.** The reserve for idle connections existed only from 54 MiB of `memory`, although a node starts with 45 MiB.

**Fix.** The threshold is now below the smallest size that starts.

**Cost.** Such a node has about 0.3 MiB less for its index and cache.

**Test.** `test_smallest_node_accepts_4096_clients` in `tests/integration/test_request_limits.py`.
