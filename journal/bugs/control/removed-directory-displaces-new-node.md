# Open: a removed node's directory rejoins under a reused ID

**Found by** an independent model tester of the operator's tools. Node 3 was removed, and a new machine took the ID. While that one restarted, the old machine booted and joined, and the new one exited with 78.

**Cause (read).** `Registrar::CheckAdmission()` detects a removal only by the ID's absence from the map.

**Not attempted.** The map would have to record the version at which each ID was added. The old directory counts as one old disk, so no data was lost.

**Test.** `bug_removed_directory_displaces_new_node` is expected to fail.
