# Imported rows got a time to live that the caller had not asked for

**Found by** independent model testers of training and of the catalog, in plain use of 0.4.0.

**Symptom.** `import_batches(new_version=True, ttl=None)` gave a version with the live one's time to live, and all its rows expired. So did the rows of
`import_batches(ttl=3600)` that raced with `create_table(ttl=2)`.

**Cause.** The import took "all three options are none" for "no option was passed". It compared options only with the table that its query had found, while
`BeginJob` joined whichever table had the name by then.

**Fix.** The import knows which options were passed. It compares those with the queried table, and again with the table that `BeginJob` returns. The job names the
queried table by ID, so a publication cannot redirect it. An inherited time to live, and options that another dtype loses, get a notice.

**Rejected.** Inheriting each option separately: a program that passes only an optimizer would have got an expiring version.

**Cost.** An explicit `None` no longer matches an existing table that has that option.

**Tests.** `test_explicit_none_is_not_inherited` and `test_options_are_compared_with_a_table_that_appears_during_the_import` in `tests/python/test_python_repetitions.py`.
