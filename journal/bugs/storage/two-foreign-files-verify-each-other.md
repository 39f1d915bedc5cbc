# Foreign files on two nodes verified each other at an upgrade

**Found by** a model reviewer of 0.4.0. A model developer found the two fixable cases as the second reader of [the proof](../../decisions/storage/foreign-files-at-an-upgrade.md) that no fix was possible.

**How it showed.** Two nodes of 0.2.0 got another cluster's partition file. After the upgrade they served its values, and a third node with its own file was replaced by their copy.

**Cause.** Any other node with an equal digest verified a replica. That counted two copies of one file as two witnesses. A long key with the digest of another directory disqualified only its own slot, so the file's other slots served.

**Fix.** A digest message has the salt of the sender's file, and an equal salt verifies nothing. One foreign key removes the digests of all slots of its file. Those slots do not serve, every replica keeps its data, and the log names the file.

**Cost.** 8 bytes per digest message. A node that has another node's file, with long keys, copies all of that partition's slots. Two healthy files have equal salts with a chance of 2^-32, and then need the third.

**What remains.** The files of two different nodes of another cluster, without long keys. The proof holds for those.

**Tests.** `test_foreign_file_on_two_nodes_is_not_served_after_the_upgrade`, `test_long_keys_expose_all_slots_of_two_foreign_files` and `CopiesOfOneForeignFileDoNotOutvoteTheOwnReplica`. `CopyOfAnotherVotersFileIsVerifiedByTheThird` covers the opposite error.
