# A copy on XFS stopped the original directory

After `cp -a` of a data directory on XFS with 512-byte sectors, the original never started again: "created for 512-byte sectors; its device has 4096".
Linux 7.3 failed and 6.1 passed.

The node asked `statx` about whichever file the directory listed first, and took the answer for the device's sector size. The answer belongs to one
file. XFS asks for whole blocks in writes to a file that has shared blocks, and an ext4 file with inline data supports no direct I/O.

| Need | Source now |
|---|---|
| The block size of a new directory | A new, empty file |
| The alignment of reads | Each partition file, by `STATX_DIO_READ_ALIGN` where the kernel has it |
| The alignment of writes | None. Every write already covers whole blocks of 4 KiB. |

Asking the partition file alone would still have refused a directory that moves to a device with 4 KiB sectors. A background read that is not aligned
for its file now goes through a larger buffer instead, at the cost of an allocation and a copy. Reads for clients were already aligned to 4 KiB.

`test_file_systems.py` covers ext4 and XFS with both sector sizes, a reflinked copy and its original, and the move.
