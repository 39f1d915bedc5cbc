# The slow log's test raced with the first lease

**Found by** a full run of CI on a busy machine. `test_slow_log_has_resp_and_native_requests` expected the cause `commit` and got `held`.

**Cause.** The test wrote as soon as the cluster reported that it had settled. The leader may not have applied that map or received its first
support by then, so the write was held, and the log said so correctly. It failed in 2 of 200 runs with 11 clusters on 8 processors, and in none
of 120 with 8 clusters.

**Fix.** The test first commits another write and resets the log. Its assertions are unchanged, and 900 of 900 runs under the same load pass.
