# An export that was killed while it renamed its files left no usable pair

**Found by** an independent model tester of the data tools, who killed it at each sync.

**Symptom.** The old IDs were deleted before the new files were synced. Without `--overwrite`, the repeated command was refused because the rows existed.

**Cause.** Two files cannot be renamed atomically, and the checkpoint was already gone.

**Fix.** Both files are synced first, and a durable checkpoint records that only the renames remain. The next run completes them. Without
`--resume` it then exports again, and may replace that output of its own. The checkpoint of a scan now also lasts until the end, so a
late failure does not repeat the scan.

**Remainder.** Between the renames the IDs file is absent, though complete as `PATH.partial`. Keeping the old one would pair it with the new rows.

**Cost.** Three more syncs.

**Test.** `test_export_completes_after_a_failure_between_its_renames` in `tests/integration/test_bulk_files.py`.

**The remainder stays.** Linux changes no two names in one step, so some state lies between the old pair and the new one. It has either a missing file or files of two exports, and only the first makes a reader fail. Links into a directory that is switched would be atomic, but the outputs would no longer be plain files. The repeated command completes the pair.

**A second reader found a gap in that argument.** The links can be temporary. Hard-link the old files into a directory, replace each output by a symbolic link through one more link to that directory, switch that link to the new files, and then rename each new file over its output. A prototype had a matching pair after each of its 15 steps, and plain files at the end. So a fix is possible, but I did not adopt it:

- Every export with `--overwrite` would need hard and symbolic links, which exFAT and many mounts of object stores lack. Plain use would fail there, to close a window of two renames.
- After 6 of the 15 steps an output is a link, so `cp -a` of the pair succeeds and copies a dangling one. Today that copy fails, since the IDs are absent.
