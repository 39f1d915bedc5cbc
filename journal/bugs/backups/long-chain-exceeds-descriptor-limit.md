# A chain of 1,000 increments exceeded the default limit of file descriptors

**Found by** an independent model tester of the operator's tools, after another had predicted it from the code.

**Cause.** A restore keeps every file of the chain open.

**Fix.** It raises the soft limit as far as the chain needs, also in Python.

**Rejected.** Closing the files that a group of slots does not need. One busy slot has changes in all of them.

**Test.** `test_restore_opens_more_files_than_its_soft_limit` in `tests/integration/test_backup_files.py`.
