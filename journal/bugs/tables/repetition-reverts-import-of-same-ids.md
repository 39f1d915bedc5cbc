# A repeated import reverted a later import of the same IDs

**Found by** an independent model tester of imports.

**Symptom.** `slotkv import` was killed, another file with the same IDs was imported, and the first command was repeated. It wrote all of its older rows and exited with 0.

**Cause.** The key of a checkpoint has the checksum of only the IDs. The second import overwrote the first one's checkpoint and then removed it, so the repetition looked like a new input.

**Fix.** Before an import into a visible table overwrites the checkpoint of other contents, it copies it to the key of their checksum. An import that finds such a copy for
its own contents fails until the user passes `--restart` or `--resume`. Either removes the copy. The checkpoint's format is unchanged.

**Rejected.** The catalog's ended jobs have a hash of the job name, but that misses a repetition from a copy of the files, and refuses new contents at the same path.
A contents ID in each job would change the catalog's format.

**Cost.** One more read per import. The copy stays if the replaced import is never repeated, like any abandoned checkpoint.

**Not covered.** `import_batches` does not know its contents in advance. Other batches with the same first ID replace an interrupted run only with `restart=True`, but a repetition
of that run afterwards counts as a new import.

**Test.** `test_repetition_needs_a_choice_after_an_import_of_the_same_ids` in `tests/python/test_python_repeated_imports.py`.

**Since then,** [input records](import-repetitions-that-remain.md) have replaced the copies, and cover batches too.
