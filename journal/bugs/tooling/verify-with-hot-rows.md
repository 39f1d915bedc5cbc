# `verify` never passed while a few rows were rewritten

**Found by** a model that tested the product as a user. The three replicas are read at different times, so the bucket of a hot key
disagreed in all six passes.

**Fix.** From the third pass the nodes list the records of the remaining buckets, and the command compares key by key. A key is excused only
if it has changed on all three replicas since it was first listed, which has replaced any earlier difference. The report counts those keys.

Excusing a whole bucket whose digests keep changing would be simpler, but would hide a difference in the hot key's neighbors.

**Test.** `test_key_is_excused_only_if_every_replica_rewrites_it`.
