# An input with a repeated ID could not be resumed or imported twice

**Found by** an independent model tester of imports, before any release had it.

**Symptom.** Although no row had changed, a second import failed with "rows have changed since", and a resumed part with "another import may have replaced that part".

**Cause.** The comparison with the table ignored the earlier rows of an ID only within one chunk of the input.

**Fix.** `RowComparison` keeps the IDs whose latest row differs over all chunks, and removes an ID when a later row matches. The input is stored if none remains.

**Rejected.** A set of all IDs grows with the input. A backward pass needs the same set, and batches can be read only once.

**Cost.** A differing row no longer ends the comparison at once. To bound its memory, it ends as a mismatch once more than 200,000 IDs differ at one time. An ID that
repeats between the durable rows and those that were in flight can also still count as a mismatch. Both cause only a refusal that names the choice.

**Tests.** `test_input_with_repeated_ids_*` and `test_batches_with_a_repeated_id_*` in `tests/python/test_python_repeated_imports.py`.

**Both refusals were fixed later.** Once 200,000 IDs differ, `AreRowsStored()` reads the rest of the input only for those IDs, and then continues with an empty set. A row that was in flight can stand in for an earlier one of its ID.
A table that differs now costs one more local pass over the files. Batches of over 16 MiB, or those that resume, are read once and keep the limit: deciding it needs one bit for each pending ID. The tests are `test_input_that_repeats_many_ids_*` and `test_import_resumes_with_ids_on_both_sides_*` in `tests/python/test_python_input_records.py`.
