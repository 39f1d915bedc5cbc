# A restore failed as "taken over" after 1,024 imports of other tables

**Found by** an independent model tester of the catalog.

**Symptom.** `restore --table` failed at each attempt if that many imports ended while it checked its files.

**Cause.** The catalog refuses a job once it has forgotten any job that ended after the run's first query, since that one may have been its successor.

**Fix.** The restore reads the catalog again after the check. It advances its start version if no remembered restore has overtaken it and none of its tables has been
published since. A forgotten successor has left a version, which makes the run ask for a choice.

**Open.** An import has no such evidence, so it is still refused if 1,024 jobs end while it computes its checksums.

**Test.** `test_table_restore_outlasts_the_history_of_other_imports` in `tests/python/test_python_repetitions.py`.
