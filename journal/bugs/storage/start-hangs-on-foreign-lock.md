# A start hung on another program's lock in the data directory

**Found by** an independent model tester of the operator's tools, with `flock /var/lib/slotkv/backup.lock`.

**Cause.** A killed node's writes can outlive it, and they keep its shared locks. So a start waited for an exclusive lock on every file of the directory.

**Fix.** A node takes only shared locks on files. If not even a shared lock is available, the holder is another program, and no write of a node can be left. The start skips such a file, and logs the name of any file that it waits for.

**Rejected.** A list of the node's own file names: a name that is forgotten there would silently lose the protection.

**Still open.** Another program's *shared* lock still delays the start, now with a message.

**Test.** `test_node_starts_beside_the_lock_of_another_program`.
