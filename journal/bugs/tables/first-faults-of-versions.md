# Five faults of versions and batch imports

**Found by** an independent model tester that read the promises, before any release. The simulator found none: it runs neither restores nor
imports, and never published the live version.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| No dump with a replaced version could be restored. | Nodes refused its writes while it was still importing. | Only a live one refuses. | `test_import_publication_dump_and_drop` |
| `publish(new)` timed out, `publish(old)` succeeded, and then `new` went live. | Publishing the live version returned at once, to make repetitions harmless. | It is a real switch, which conflicts with a pending publication and invalidates a delayed one. | `PublicationOfTheLiveVersionIsOrderedWithEarlierOnes` |
| An import of `tqdm(generator)` stored 31,000 of 50,000 rows, under wrong IDs. | After a mismatch, any non-iterator was read again. The check of its first ID proved nothing for row numbers. | Only lists, tuples and the package's readers are read again. | `test_wrapped_iterator_is_not_read_again` |
| A resumed import finished with 11,184 of 30,000 rows. | The others had expired by the table's time to live. | Such a hidden table resumes only on request. | `test_hidden_rows_that_expire_are_written_again` |
| A dump across a publication and the drop of the old version succeeded without that table. | Each version was omitted, as created or dropped meanwhile. | The dump fails. | `test_dump_fails_if_it_loses_the_live_version` |
