# A saved server option overrode a later flag

**Found by** an independent model tester, as a lead. After `local start --server-option memory=96MiB`, a later `--memory 128MiB` was saved and had no effect. So were `--cores`, `--disk` and `--cpus`.

**Cause.** The server options come last in the node's command line.

**Fix.** A flag removes the saved option of its name.

**Test.** `test_flag_replaces_a_saved_server_option`.
