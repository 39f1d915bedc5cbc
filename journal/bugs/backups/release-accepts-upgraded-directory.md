# Release 0.4.0 accepted an upgraded directory, and lost its new tables

**Found by** an independent model tester of the catalog's fixes, who rolled an upgraded cluster back. The bug was never released.

**Cause.** The catalog and the slot map had new formats, but `storage.layout` kept its version. 0.4.0 started, and skipped the commands that it could not decode.

**Fix.** The first start rewrites `storage.layout` as version 5, which 0.4.0 refuses.

**Test.** `DirectoryMigrationTest` with format 4.
