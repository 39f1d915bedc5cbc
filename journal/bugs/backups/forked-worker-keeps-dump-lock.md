# A forked worker kept the lock of a dump

**Found by** an independent model tester of backups.

**Symptom.** A trainer forked a worker during `start_dump()`. After a cancellation, `resume=True` failed with "another process is writing" for as long as the worker lived. A child that left the
`with` block hung.

**Cause.** A lock of `flock` belongs to the open file description, which a child shares. `cancel()` waited for a thread that the child lacks.

**Fix.** A `pthread_atfork` handler closes the locked files in the child, which also lets the file system free the spool. In a child, `cancel()` does nothing and the other methods raise.
`start_dump()` also resolves relative paths at once, because a later `os.chdir()` failed the dump.

**Rejected.** Only unlocking before the close: a trainer that is killed never does that, and its workers can survive it.

**Tests.** `tests/python/test_python_backup_process.py`.
