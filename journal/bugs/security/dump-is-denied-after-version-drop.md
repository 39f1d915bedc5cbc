# A team's dump failed with "Permission denied" when its table's old version was dropped

**Found by** an independent model tester of credentials, in plain use.

**Symptom.** `dump --table` with a named credential failed if a publication and the drop of the previous version both finished within half a second.

**Cause.** The dump reads the catalog twice a second, and scans the old prefix until then. A node cannot authorize the prefix of a table that it has forgotten, and the
dump took that denial as final.

**Fix.** After a denial the dump reads the catalog, and continues if its selection has changed. It discards its requests in progress, whose cursors may have advanced.

**Test.** `test_dump_continues_after_the_drop_of_a_replaced_version` in `tests/python/test_python_credentials.py`.
