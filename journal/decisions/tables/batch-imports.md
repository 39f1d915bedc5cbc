# Imports from any iterator

**Problem.** `import` refused Parquet, safetensors and `.npz`. A PyArrow loop was as fast, 114,000 against 120,000 rows/s, but had no hiding, pacing or resumption.

**One library.** Jobs, checkpoints and the paced writer moved to `src/bulk`, behind `RowSource`. Python supplies chunks of 1 MiB, and each format's own library parses it.
Dumps, restores and the planner for `.npy` files are still in `tools/bulk`.

**Identity.** An iterator cannot be checksummed in advance.

| Option | Outcome |
|---|---|
| The table's name | Rejected: one part would replace another, and publish an incomplete table. |
| A required job name | Rejected: a constant in a script that every worker runs has the same effect. |
| The first ID, or `job=` | Chosen. It does not depend on the batch size, and disjoint parts differ in it. |

A repetition proves that it has the same rows by the checkpoint's checksum. After a mismatch those rows are consumed, so it fails instead of restarting.
A new version is never continued with other IDs, which would mix two models. Dropping the abandoned one automatically was rejected: its import may still run.

**Speed,** in seconds for 100,000 rows of 512 bytes, three runs on a busy machine: the CLI 0.67 to 0.96, safetensors 0.76 to 0.84, Parquet 0.80 to 1.06,
`.npz` 0.94 to 1.10. From Python, 1,000 rows take 0.07 to 0.18.

**Not built: 16-byte IDs.** With the table's prefix they need keys of 25 bytes. The index holds only a digest of those, so warming, drops and exports would
read flash for every key. Drops, initializers, `GETROWS` and the public `RowKey` all assume 16 bytes. Hashing to 64 bits is no alternative: 20 billion IDs would have about 11 collisions.
