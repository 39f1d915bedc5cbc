# One --server-option removed all earlier ones

**Found by** an independent model tester of the operator's procedures.

**How it showed.** A local cluster with `password_file` was started again with `--server-option log_level=debug`, and served its keys without a password.

**Cause.** The flag's list replaced the saved list.

**Fix.** Options merge by key, and `KEY=` removes one. A misspelled key would then stay saved for ever, and `start --disk` on a running cluster already saved a size with which no node starts.
So `start` runs `slotkv-server --check-config` for each node before it saves settings. An independent model tester found that the first `start` still skipped that check. Restoring the old settings after any failure was rejected: a first start that timed out would lose its password.

**Tests.** `test_server_options_are_merged_by_key` and `test_refused_setting_is_not_saved`.

**A regression.** The check of new settings also asked the running nodes, so it refused a smaller `--disk` for one emptied node. `test_replica_that_does_not_fit_goes_to_a_node_with_room` showed that. It now asks the nodes that will start, or all if none will.
