# A test of the warm cache missed its hit ratio once (open)

**Found by** repeating the changed tests at `1bccaa7`, ten runs side by side. After a node's death, `test_new_leaders_have_their_rows_in_memory` saw a hit ratio of
0.987 instead of over 0.99, in 1 of 30 runs. The replies were verified; the rest came from flash.

**Cause.** Unknown. The [memory margin](small-node-exceeds-memory-in-a-rejoin.md) had just raised this test's nodes from 128 to 148 MiB, and its rows nearly fill their cache.
Whether the earlier code fails as often has not been measured.

**No change.** The threshold stays, and the test is not marked as expected to fail.
