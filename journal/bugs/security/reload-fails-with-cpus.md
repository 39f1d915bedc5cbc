# With `cpus` set, every reload failed

**Found by** an independent model tester of the operator's procedures.

**How it showed.** After SIGHUP the revoked password still worked, and `systemctl reload` reported success. The node logged `processor 0 is not available`.

**Cause.** A reload parsed and checked the whole configuration on the main thread, whose affinity mask no longer has the serving processors. Any other key that it does not apply, such as `disk`, could fail it too.

**Fix.** A reload applies and checks only the security keys. It still refuses unknown keys and a file without the required ones. Otherwise a misspelled `password_file`, or a truncated file, would remove the password.

**A wrong guess.** The first test gave the local cluster every processor, and passed without the fix: each node then has only its own, which the main thread cannot leave.

**Test.** `test_pinned_node_reloads_its_password`.
