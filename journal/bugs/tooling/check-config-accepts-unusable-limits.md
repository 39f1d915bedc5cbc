# `--check-config` accepted limits with which no node starts

**Found by** an independent model tester of the operator's tools: `memory = 200`, `disk = 3500`, `disk = "100TiB"`, and too many `cores` or `partitions`.

**Cause.** Those checks ran only while the store was opened.

**Fix.** `CheckStoreLimits()` calls the same functions without a file system. The error lists the lines of the four settings, since their combination is at fault.

**Rejected.** Running it at every start or reload. The check cannot open the directory, so it assumes 512-byte sectors; a start knows better, and must not be refused by an estimate.

**Limits.** A value within a few sectors of a limit can still pass on a disk with 4 KiB sectors. Whether the stored keys fit a smaller `memory` shows only in the recovery.

**Test.** `test_check_config_refuses_limits_that_a_start_refuses`.
