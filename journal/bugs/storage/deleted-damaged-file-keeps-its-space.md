# Deleting a `.damaged` file freed no space

**Found by** an independent model tester of the storage engine, on a file system that had no room for both the damaged partition and its
replacement. The rebuild stayed stuck after `rm`, until another restart.

**Cause.** The file system interface had no way to close a file, so the renamed one stayed open.

**Fix.** Recovery closes it. There is no cost.

**Test.** `test_damaged_file_is_closed`.
