# Pipelined GETs returned an older value after a newer one

**Found by** two independent model testers, of replication and of the Redis protocol.

**Symptom.** With no fault, one pipeline of `GET counter` returned 19796, 19793, 19796 while another connection raised the
counter. `GET flag`, `GET data` also returned half of an `MSET`. It took a node with two cores and about a second. The
linearizability checker accepts this, because the requests of one pipeline overlap in time.

**Cause.** A session looks up to 128 `GET`s up together. `NodeIndex::LookUp()` made one pass, and then repeated only the
lookups whose version check had failed. Those saw a later state than their successors, which had passed at once. The
session's barrier for contended reads did not apply, because the repetition was hidden in the index.

**Fix.** After a failed version check, the index repeats that lookup and every later one of its slot, in order. The first pass
was already ordered: each result is valid as of the load of its version, and those loads are in request order.

**Cost.** More repeated lookups for a slot that is being written.

**Test.** `test_pipelined_gets_never_return_an_older_value` in `tests/integration/test_command_order.py`.
