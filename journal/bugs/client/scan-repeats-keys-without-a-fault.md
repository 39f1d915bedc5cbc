# A scan once repeated 11,937 keys without a fault

**Found by** an independent model tester, once. No log of that run remains.

**Attempt to reproduce.** Three 1-core nodes on four busy processors held 120,000 keys in 400 slots, so that each slot took several pages. A writer inserted, overwrote and deleted keys in those slots throughout.
31 Python scans under an unchanged slot map repeated and missed no key. One scan during a `move-slots` repeated 1,870 and missed none. The cursor code of the index and of the scan path, by reading, never moves backwards.

**Probable cause.** Each node has its own key order, so a slot starts again at a new leader. Leaders also change without a fault: an overloaded node sheds them, and a busy machine can get a node suspended. That is an inference, not established.

**Change.** The manual named only moves and restarts, and now names these too. The code is unchanged.
