# A named credential could not run `slotkv import` into its own existing table

**Found by** an independent model tester of credentials, in plain use.

**Symptom.** `cannot read the checkpoint: Permission denied`, also for the repetition of an interrupted import.

**Cause.** The command looks for the checkpoint of an earlier release, whose key the authorizer attributed to no table. The tests had imported with a credential only from Python.

**Fix.** That key belongs to the table whose ID it has.

**Test.** `test_team_imports_into_its_existing_table` in `tests/python/test_python_credentials.py`.
