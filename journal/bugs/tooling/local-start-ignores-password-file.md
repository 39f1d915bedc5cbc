# `local start` could not reach nodes that it had given a password file

**Found by** an independent model tester of the operator's tools, among the false statements of the manual.

**How it showed.** With `--server-option password_file=FILE` and no `$SLOTKV_PASSWORD`, `local start` failed and killed its nodes. Its error suggested `--password-file`, which that command lacks.

**Cause.** The command waited for the nodes with the passwords of its environment only. The existing tests all set the variable too.

**Fix.** Without a password in the environment, the local commands use that file. The environment comes first, since running nodes may still have an earlier option's password.

**Test.** `test_local_commands_use_the_password_file_of_their_nodes`.
