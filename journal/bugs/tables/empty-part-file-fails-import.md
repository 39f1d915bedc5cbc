# A Parquet part without rows failed `import_batches`

**Found by** an independent model tester of upgrades.

**Symptom.** A worker that imported an empty partition into an existing version got `batches is empty`.

**Cause.** The import took its schema from the first batch, and such a file has none.

**Fix.** A reader's input without batches returns the table if that exists. Any other empty iterable still fails, since it may be an exhausted generator.

**Test.** `test_file_without_batches_needs_an_existing_table` in `tests/python/test_python_repetitions.py`.
