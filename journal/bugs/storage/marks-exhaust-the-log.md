# Commit marks used up the last space of a full partition

**Found by** the author of the log, as a risk on paper, and shown by a directed test of the simulated partition. No cluster run has shown it.

**How it showed.** A full partition with all 16,384 slots and 2 MiB segments gets the first entries of several epochs for every slot, which need no
admission, until its log has no space. The slots then commit one entry each at a time, and each round includes a delete that gives the cleaner a victim.
After that no entry became durable again, although all the durable ones had committed.

**Cause.** The cleaner flushes the queued marks before it frees a victim. The earlier argument counted one block for each flush, but a flush
writes a mark for each slot that has committed since the last one, up to 384 KiB. Two passes that freed 30 kB each left less than the
seal needed, of the 1 MiB that only marks may use. Without the seal, the segments full of committed epoch starts could not be freed.

**Fix.** A commit queues at most one mark, so an entry pays for it in advance. The writer formats an entry only if half a segment, plus 24 bytes
for each uncommitted frame, remain in the log's present and next segments. It does not move on to the spare segment meanwhile, which would
waste the rest of the present one. Admitted entries were already charged for their marks, so only entries without admission wait earlier.

**Rejected on paper.**

| Option | Why not |
|---|---|
| The log takes the cleaner's last segment | The cleaner then cannot copy the survivors of the segments that the marks seal. |
| The cleaner waits while commits are outstanding | They may await an entry that needs the cleaner. |
| The cleaner flushes only the marks of commits that made garbage | Deep pipelines of overwrites have the same effect, and so do seals. |

**What remains.** The half segment pays for one mark per slot and for the padding of about 160 flushes at the smallest size. Passes that each free
1/128 of a segment need 128. Passes that only move tombstones free nothing, so with a separate commit before each of them the padding has no
bound on paper. The test with 300 separate commits passes, also without the fix.

**Cost.** One counter. On a full partition, two thirds as many epoch starts can be uncommitted.

**Test.** `MarkSpaceTest.EverySlotCommitsOneEntryPerPassOfTheCleaner` fails without the fix. The other two tests of that suite are the attempts that did not deadlock.
