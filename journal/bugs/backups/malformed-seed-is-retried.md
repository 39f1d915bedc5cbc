# Commands retried a malformed `--seed` until their timeout

**Found by** a model tester who passed a list of addresses during a recorded check of a cluster.

**Cause.** The client treats an address that it cannot parse like one that it cannot reach.

**Fix.** The command line parses `--seed` before it creates a client.

**Test.** `test_malformed_seed_is_refused_at_once` in `tests/integration/test_backup_files.py`.
