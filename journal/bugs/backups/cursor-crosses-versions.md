# A stored cursor continued on another version of its table

**Found by** an independent model tester of the operator's tools.

**Symptom.** A consumer restarted after `restore --table` or a rollback, opened the table by name and passed its stored cursor. No error followed, and its mirror kept a thousand rows that the table lacked.

**Cause.** A cursor named the cluster and the positions, but no table.

**Fix.** A table's stream puts the table ID into its cursors, and any other stream reports such a cursor as expired.

**Rejected.** Comparing a cut with the time of the version's publication. A consumer may take a cut, and then follow a version from its first row through its publication. So a cut, and a cursor of 0.4.0, fits every version.

**Cost.** The last cursor of `read_changes(since, until)` no longer equals the bytes of `until`. The manual never promised that, but two tests relied on it; they now compare the positions.

**Test.** `test_cursor_of_another_version_has_expired` in `tests/python/test_python_changes.py`.

## The first call

An independent model tester of the clients then followed the manual, which said to open the table again before each call. A publication between the scan and the first call left a mirror with the rows of the old version, and no error.
The stream cannot tell which version its caller has scanned, and following a new version from a cut is legitimate. The manual was wrong, and now says to pass a cut only to the handle that was scanned.
