# `open_tables()` told a credential whether another team's table exists

**Found by** an independent model tester of credentials.

**Symptom.** A name that the credential may not read gave `PermissionDeniedError` if the table existed, and otherwise `TableNotFoundError`.

**Cause.** The query has only hashes of names, so the node denied it only if a hidden table matched.

**Fix.** The node omits hidden tables. For a name that the reply lacks, the client sends a query by that name, which is authorized whether or not the table exists.

**Test.** `test_denial_does_not_depend_on_the_existence_of_a_table` in `tests/python/test_python_credentials.py`.
