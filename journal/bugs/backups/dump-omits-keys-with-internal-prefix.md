# A dump silently omitted clients' keys that resembled internal ones

**Found by** an independent model tester of the operator's tools, with `slotkv:checkpoint:step-2000` and `slotkv:tables:5`.

**Cause.** The filter of dumps covered the whole prefix of checkpoints, and the keys of the old catalog. Nodes accept and serve both.

**Fix.** A dump omits only the five forms that checkpoints have had, and says so. The old catalog's keys are skipped only in dumps of that format: a newer dump needs the catalog, whose migration has deleted them.

**Test.** `test_dump_omits_only_checkpoints_and_reports_them` in `tests/integration/test_backup_files.py`.
