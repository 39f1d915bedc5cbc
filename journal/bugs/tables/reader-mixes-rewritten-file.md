# The Python readers mixed two models if a file was saved again

**Found by** two independent model testers, of connectors and of upgrades. An import succeeded with 40,000 rows of one model and 260,000 of the next.

**Cause.** Only the command compared its files' attributes. The readers open each path when they reach it, and read it piece by piece.

**Fix.** `FileBatches` records the device, inode, size and change time of all paths before the first batch. It compares the current file's after it has read a batch and before it yields it, so no batch of the new model is ever written, and all files' at the end. An error of a library is replaced by that message if the file has changed.

`read_safetensors` read through the library's memory map, where a truncation ends the process with SIGBUS. It now reads the byte ranges of the header, which the library still validates.

**Why not the command's code.** That check belongs to its `.npy` reader, and compares checksums of rows that it can read twice.

**Wrong first version.** It compared only the change time, so a hard link, as `cp -al` makes, failed the import. An independent model tester of the fix showed that. A new change time is now accepted if the link count, mode or owner explains it and the modification time is equal (`test_links_and_modes_are_no_change`).

**Limit.** A write through a memory map to a page that is already dirty changes no attribute; none of the three formats' writers does that.

**Cost.** Two `stat` calls per batch. Paths must be local; pyarrow's URIs, which were never documented, are refused.

**Tests.** `test_no_batch_is_from_a_rewritten_file` and `test_truncation_fails_the_import`.
