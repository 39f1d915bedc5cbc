# `resume=True` was refused after a finished import of over 16 MiB

**Found by** an independent model tester of imports, before any release had it.

**Symptom.** The repetition of a finished `import_batches` failed even with `resume=True` and unchanged rows, so a program that retries could only pass `restart=True`.

**Cause.** The receipt of batches covers their first 16 MiB, so the plan refused every longer input that began with them.

**Fix.** With `resume=True`, the import reads the whole input and compares it with the table. If the table has every row, it succeeds without a write.

**Rejected.** Trusting the first 16 MiB would silently skip an input that differs after them. A checksum of the whole input in the receipt would change the catalog's format.

**Not covered.** If a client has changed a row since, nothing distinguishes the repetition from another input, and `resume=True` still fails without a write.

**Test.** `test_long_finished_batches_resume_without_a_write` in `tests/python/test_python_repeated_imports.py`.
