# One corrupt byte turned a retained entry into an empty one

**Found by** an independent model tester of the storage engine, by reading the frame parser and then changing one byte on a real leader.

**Symptom.** A follower that caught up from the leader's retained log lacked one acknowledged write. Once it led the slot, an old
value and a deleted key returned. The cluster was healthy and reported no damage.

**Cause.** A mark has no checksum of its own, because recovery verifies its whole batch. Catch-up reads single frames without the
batch. A frame whose type byte read 6 was parsed as a mark, with the right slot and sequence, and sent as an entry without mutations.

**Fix.** A retained read accepts only the two entry types, whose header checksum covers the type, and only if the frame has the
remembered size. Anything else ends the read, so the follower gets a copy, and moves the replay window past that segment. The other
two users of the parser verify the batch first.

**Cost.** None.

**Test.** `StaleDataTest.NoCorruptByteChangesARetainedEntry` sets every byte of the batch to all 256 values.
