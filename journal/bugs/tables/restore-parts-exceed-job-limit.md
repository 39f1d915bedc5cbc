# The last parts of a restore exceeded the catalog's limit for jobs

**Found by** a model's arithmetic, and then shown by a unit test. With about 470 to 512 bytes of table names, the catalog refused the last of 512 parts, so the restore could not finish. Before that, its parts ended other imports to make room.

**Cause.** Each part's job has the names, and all jobs share 256 KiB.

**Fix.** The limit is twice as high while a restore of over 256 parts runs. Batches of 0.4.0 replay with the old limit.

**Rejected.** A hash in place of the names would hide the restore from one with another count of parts, and a named credential may not use it. A higher limit for all would change the replay of more stored batches.

**Cost.** A reply with the jobs can have 256 KiB more. A batch that an unreleased build has stored replays differently if it reached the limit beside such a restore.

**Test.** `AllPartsOfARestoreWithTheLongestNameFitBesideAnImport`.
