# `import` missed changes made through `numpy.memmap`

**Found by** an independent model tester of the data tools.

**Symptom.** The import exited 0 with a mixture of old and new rows, both while running and when resumed.

**Cause.** It watched the change time, which Linux updates only when a store faults. A dirty page does not fault again.

**Fix.** The import reads the change time and then syncs both files, which write-protects their pages. tmpfs has no writeback, so there
it checksums the files before and after. A checksum on every file system would read a terabyte three times. This follows the import's
registration: at first it came before, and a model tester saw a smaller import publish the table meanwhile.

**Cost.** The import waits until freshly written input is on disk. In tmpfs it reads the files twice more, and notices a change only at the end.

**Test.** `test_import_notices_stores_through_a_mapping` in `tests/integration/test_bulk_files.py`.
