# A second dump or export rewrote the published output

**Found by** an independent model tester, by reading; another showed it by delaying `flock` with strace.

**Symptom.** A published dump was truncated, and an export paired IDs with other IDs' rows.

**Cause.** The second run opened `PATH.partial`, the first renamed it and exited, and the second then locked and truncated the published file.

**Fix.** After `flock`, `File::OpenLocked` checks that the path still names its inode, and otherwise opens it again. The check for
an existing output is repeated under the lock.

**Cost.** None.

**Test.** `FileTest.DoesNotLockAFileThatWasPublishedAfterItWasOpened`.
