# An increment continued a history that a rollback had discarded

**Found by** an independent model tester of backups.

**Symptom.** All nodes and etcd were put back from a cold copy. The next `dump --since` and its restore exited 0. A tenth of the keys lacked a write from after the rollback, and as many had a rolled-back value.

**Cause.** A cursor names its history by an epoch, which is a map version. Two starts from one state chose the same versions, so the stream accepted the other history's entries. `read_changes` and `dump --resume` had the same gap.

**Fix.** The map that registers a restarted node skips a random count of versions, below 2^20. Every start from a copy restarts nodes before it chooses an epoch. The existing checks of a stream then report an expired
cursor, and an increment takes new bases. Cursors and dumps keep their formats, and those of 0.4.0 are protected too.

The gap of a forced restore must exceed all lost versions, so it has grown from 2^20 to 2^33.

A first version let deltas accumulate in etcd, because a gap can skip the multiple of 64 at which a snapshot replaces them. `NodeWithoutEtcdGetsMapsFromItsPeers` caught that, and passing a multiple now counts too.

**A regression.** An independent model tester kept a native client running through the rollback. The discarded history was now millions of versions ahead, so the client ignored every later map. A client now
loads a table of any version once its own has misrouted items for 4 s. `test_client_follows_the_lower_map_versions_after_a_rollback` covers it.

**Still open.** A start from a copy skips no table IDs, so the handle of a discarded table can reach a new one. Restart the clients after such a rollback.

**Rejected.** A nonce in each epoch's first entry. Replicas would have to keep it beyond cleaning and copies, and every stored cursor would lack it.

**Cost.** Map versions and incarnations are no longer small numbers, and take up to three more bytes each in a map. Each restart writes a snapshot to etcd. Two histories still share an epoch with a probability of a few in a million.
A rollback that also restores the processes' memory is not detected.

**Test.** `test_increment_after_a_rollback_to_a_cold_copy_has_the_new_history` in `tests/integration/test_cluster_history.py`.

**A regression.** A client with short, rare calls [did not recover after a rollback](../client/rare-calls-ignore-rolled-back-map.md).
