# One increment with `--table` made a restore omit everything else

**Found by** an independent model tester of backups.

**Symptom.** A chain had a full dump, an increment with `--table items`, and a plain increment. Its restore, without `--table`, exited 0 with only `items`.

**Cause.** An increment inherits its predecessor's selection, and the restore took the selection from the last file.

**Fix.** Without `--table`, `restore` and `restore --check` refuse a chain whose last file lacks the whole cluster or a table of an earlier file. `dump` reports an inherited selection.

**Rejected.** Refusing the narrower increment. It is useful with `restore --table`, and the chains that 0.4.0 has written need the check in `restore` anyway.

**Cost.** A script that restores such a chain must pass `--table`.

**Test.** `test_restore_refuses_a_chain_whose_increment_selects_less` in `tests/integration/test_backup_files.py`.
