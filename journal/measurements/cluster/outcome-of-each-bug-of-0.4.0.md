# The outcome of each known bug of 0.4.0

A model compiled 129 rows of bugs in 0.4.0: 45 that independent model testers had shown on the unchanged programs, and 84 from the project's own documents, journal and tests. This entry has every row, in that order. [Another](state-of-the-bugs-of-0.4.0.md) says what was run and what was not tested, and the [README](../../../README.md#known-issues) has what is open, with the bugs that were found since.

| Outcome | Meaning |
|---|---|
| Fixed | Its script or test holds. |
| Narrowed | The reported case is fixed, and a named one remains. |
| Tried | A fix was built, and failed or was undone. |
| Impossible | The linked entry argues that no fix keeps the other promises. |
| Assumption | It needs faulty hardware or an operator's explicit consent. |
| Not reached | No fix was built. |

## Shown by the testers

### Lost data

| Bug | Outcome |
|---|---|
| A refused or timed-out catalog command takes effect later | [Fixed](../../bugs/tables/refused-command-takes-effect-later.md) |
| A drop guesses whether it is a repetition | [Narrowed](../../bugs/tables/drop-guesses-its-table.md). Impossible: a drop by name that is repeated after it had finished. |
| A repeated import or restore reverts newer writes | [Narrowed](../../bugs/tables/late-repetition-counts-as-new.md) to some imports that had finished before the upgrade |
| A resumed import or restore skips rows | [Fixed](../../bugs/tables/resumption-skips-replaced-rows.md) |
| Imported rows get a time to live that nobody asked for | [Fixed](../../bugs/tables/import-changes-table-options.md) |
| `dump` and `export` delete another backup's files | [Fixed](../../bugs/backups/dump-deletes-foreign-files.md) |
| A backup restores other contents than the cluster had | [Fixed](../../bugs/backups/dump-includes-unfinished-import.md) |
| Ctrl-C does not stop `slotkv.restore()` | [Fixed](../../bugs/tables/restore-ignores-interrupt.md) |
| The Parquet and safetensors readers import wrong rows | [Fixed](../../bugs/tables/reader-mixes-rewritten-file.md) |
| Table IDs are reused, and a foreign catalog is adopted | [Narrowed](../../bugs/backups/cold-copy-reuses-table-ids.md) to raw row keys and running dumps after a cold copy, with a chance of one in a million per table |

### Wrong answers

| Bug | Outcome |
|---|---|
| `GETROWS` returns optimizer state | [Fixed](../../bugs/tables/getrows-returns-optimizer-state.md) |
| A resent RESP write applies twice, within the documented limits | [Fixed](../../bugs/frontend/long-reply-blocks-shedding.md) |
| The same, or a reordering, in the cases that the manual excused | [Narrowed](../../bugs/frontend/resend-from-an-untracked-start.md). Tried: [the order of ioredis 5](../../bugs/frontend/ioredis-reorders-after-a-crash.md). |
| `EmbeddingBag` reads stale rows, trains its padding, or gives wrong gradients | [Fixed](../../bugs/client/prefetch-misses-update-in-flight.md) |
| Asynchronous calls read their arguments late | [Fixed](../../bugs/client/async-publish-reads-its-list-late.md) |
| `slotkv put` misreads its arguments | [Fixed](../../bugs/tooling/cli-misreads-arguments.md) |
| A get is stale after two successive pauses | [Narrowed](../../bugs/clocks/earlier-witness-pause-hides-joint-pause.md) to pauses within 0.1 s |
| An expired key is returned after one reboot | [Fixed](../../bugs/clocks/one-reboot-delays-expiry.md) |
| A raw put changes a replaced version; a listing has two live tables of one name | [Fixed](../../bugs/tables/raw-row-key-bypasses-catalog.md) |
| With redirects, a `DEL` overtakes a `SET`, and a scan misses keys | The [scan](../../bugs/frontend/scan-of-leaders-misses-a-moved-slot.md) is narrowed to a move of over an hour before. The [order](../../bugs/frontend/redirect-reorders-asynchronous-writes.md) was tried twice. |

### Crashes and security

| Bug | Outcome |
|---|---|
| A shared native client corrupts its heap | [Fixed](../../bugs/client/tunnel-close-frees-polled-connection.md) |
| A node dies of SIGSEGV at `max_connections` or on nested input | [Fixed](../../bugs/frontend/rejected-connection-shares-an-id.md) |
| A revoked password stays valid; a local cluster loses its password | [Fixed](../../bugs/security/reload-fails-with-cpus.md) |
| One credential blocks or observes other teams | [Fixed](../../bugs/security/future-timestamps-block-writers.md) |
| A trainer's memory grows without bound | [Fixed](../../bugs/client/unused-prefetch-leaks-memory.md) |
| `slotkv local` on a copy controls the original | [Fixed](../../bugs/tooling/local-copy-controls-original.md) |

### Outages

| Bug | Outcome |
|---|---|
| The documented upgrade leaves the cluster unusable | [Fixed](../../bugs/backups/full-stop-fills-last-nodes.md) |
| Stock Redis cluster clients never fail over | [Narrowed](../../bugs/frontend/redis-py-cannot-leave-its-primary.md). Open: [new addresses of all nodes](../../bugs/frontend/clients-know-only-replaced-addresses.md). |
| The resend guard refuses new writes | Narrowed. Tried: [a load balancer's idle reset](../../bugs/frontend/idle-reset-looks-like-a-lost-reply.md). |
| RESP commands for healthy slots starve or fail | [Narrowed](../../bugs/frontend/large-values-fence-a-shared-link.md) to [some equal writes](../../bugs/frontend/slowness-refuses-equal-writes.md) under overload |
| A publication freezes its table, or aborts on a healthy cluster | [Narrowed](../../bugs/tables/etcd-outage-freezes-table.md) to a node that fails within 6 s of etcd |
| The catalog cannot be changed or recovered, while `status` says healthy | [Fixed](../../bugs/tables/status-omits-the-catalog.md) |
| Catalog work blocks that of other tables | [Fixed](../../bugs/tables/limited-drops-block-others.md) |
| Slots stay unavailable although their voters run | [Fixed](../../bugs/control/returned-voter-waits-for-learner.md) |
| A native client fails or waits through one failure | [Fixed](../../bugs/clocks/leader-replaces-paused-followers.md) |
| Dumps never finish, rebuilds crawl, and a move holds updates | [Narrowed](../../bugs/backups/dump-under-load.md) to slow dumps on saturated processors |
| The wrong node loses its votes, or a slow one keeps them | [Narrowed](../../bugs/control/noisy-hosts-are-suspended-in-turn.md) |
| No slot fails over, although two replicas run | [Narrowed](../../bugs/control/large-rack-takes-the-quorum.md). The rest is [impossible](../../decisions/control/map-confirmation.md). |
| A node with a full index cannot be rebuilt, or does not start | The [rebuild](../../bugs/storage/full-node-cannot-be-replaced.md) is fixed. With [a larger disk](../../bugs/storage/larger-disk-overflows-index.md), it starts with its former size. |

### Other promises

| Bug | Outcome |
|---|---|
| A named credential is refused what it may do | [Fixed](../../bugs/security/import-into-own-table-is-denied.md) |
| Health checks and tools report a wrong state | [Fixed](../../bugs/tooling/tools-trust-any-answer.md) |
| Ordinary Parquet, safetensors and `.npz` files are refused | [Fixed](../../bugs/tables/readers-refuse-ordinary-files.md) |
| The Feast store cannot use TLS, and fails on a null creation time | [Fixed](../../bugs/client/feast-cannot-use-tls.md) |
| An interrupted dump cannot be resumed | [Fixed](../../bugs/backups/killed-part-fails-whole-dump.md) |
| A start hangs on another program's lock; a wide 16-bit table refuses updates | [Fixed](../../bugs/storage/start-hangs-on-foreign-lock.md) |

## Known before

### Lost data and wrong answers

| Bug | Outcome |
|---|---|
| A resent RESP write applies twice, in the excused cases | Another address is fixed, and [a resend from the middle](../../bugs/frontend/resend-from-an-untracked-start.md) is narrowed, and a further attempt failed. Open: [long pipelines and short outages behind a proxy](../../bugs/frontend/proxy-hides-a-client-timeout.md). The rest is [impossible](../../bugs/frontend/resends-that-look-new.md). |
| The node closes a probed connection | [Fixed](../../bugs/frontend/native-write-closes-a-probed-connection.md) |
| RESP commands of one key run out of order | [Tried](../../bugs/frontend/ioredis-reorders-after-a-crash.md). It happens on Valkey too. |
| With redirects, a later command runs first, and a scan misses a slot | As above |
| A get is stale after a joint pause | [Narrowed](../../bugs/clocks/former-voter-is-a-witness.md) |
| A get is stale in `lease` mode with stopped clocks, or with unequal rates | [Impossible](../../bugs/clocks/limits-of-clocks.md). The rates are an assumption. |
| Slots roll back when etcd and old disks lose a map | [Narrowed](../../bugs/control/shrunk-quorum-set-rolls-back.md). The rest is an assumption. |
| An import that pauses before its first request overwrites newer rows | [Impossible](../../bugs/tables/import-repetitions-that-remain.md), and a valid order of two overlapping imports |
| An import that is killed just before its exit writes everything again | [Fixed](../../bugs/tables/repetition-of-a-finished-run.md) |
| A client uses another cluster at its seed | [Narrowed](../../bugs/client/client-follows-other-cluster.md) to a new client whose only answering seed is foreign |
| Another cluster's files are served after an upgrade | [Narrowed](../../bugs/storage/two-foreign-files-verify-each-other.md). The rest is [impossible](../../decisions/storage/foreign-files-at-an-upgrade.md). |
| Keys expire early | [Impossible](../../bugs/clocks/limits-of-clocks.md). A fast monotonic clock is an assumption. |
| Keys expire late | [Narrowed](../../bugs/clocks/put-hides-a-pause-of-its-leader.md). A reboot or pause of all is [impossible](../../bugs/clocks/limits-of-clocks.md) to count. |
| `force-recover` and `restore-metadata --force` lose writes | Assumption. The restore now [refuses beside running nodes](../../bugs/control/forced-restore-skips-running-nodes.md). |
| Two replicas have old, empty or damaged disks | Assumption |
| A memory error, or equal digests | Assumption |
| A raw put of a row key bypasses the catalog | [Fixed](../../bugs/tables/raw-row-key-bypasses-catalog.md) |
| `move-slots` exits while a node names the old leader | [Fixed](../../bugs/control/move-returns-before-nodes-apply-it.md), from reading; never reproduced |

### Security

| Bug | Outcome |
|---|---|
| Colliding keys abort a node | [Fixed](../../bugs/storage/cursors-reveal-index-hash.md) |
| Stalled TLS handshakes lock clients out | [Narrowed](../../bugs/security/stalled-tls-handshakes-lock-clients-out.md) to new and shared addresses |
| One team can exhaust the cluster, or displace other teams' jobs | The [jobs](../../bugs/security/jobs-without-tables-block-imports.md) are fixed. Quotas are a feature, and were not built. |
| One client blocks all dumps and cuts | [Narrowed](../../bugs/backups/continuous-cuts-starve-others.md) to clients of the same password and address |
| RESP clients that stop reading block large requests | [Narrowed](../../bugs/frontend/eviction-causes-a-resend.md) to the requests of other RESP writers |
| Revocation lists are not read, totals are visible, and disks are plaintext | Not reached; these are documented missing features |

### Outages that need an operator

| Bug | Outcome |
|---|---|
| Slots wait for machines after a power loss | [Impossible](../../decisions/control/map-confirmation.md) |
| No failover after half of the nodes fail | Narrowed, as above |
| Slots wait for the node that failed last | [Impossible](../../decisions/control/map-confirmation.md) |
| A new cluster waits for a dead node | [Narrowed](../../bugs/control/new-cluster-awaits-dead-node.md) |
| One corrupt record stops the last replica's slot | Not reached; an [earlier prototype](../../decisions/replication/corrupt-last-replica.md) failed |
| A change of voters stops a slot without etcd | Not reached |
| A slot has no room in a forced recovery | Not reached |
| A link passes only small packets | Not reached |
| No failover and no start without etcd | Not reached |
| A node stays down on a full file system | Not reached |
| An unmatched old replica does not serve after an upgrade | Not reached; the refusal protects from foreign files |
| One unavailable slot stops drops and publications | Not reached; `status` now [reports it](../../bugs/tables/status-omits-the-catalog.md) |
| A table stays hidden after an import with regenerated IDs | [Impossible](../../bugs/tables/imports-share-a-path.md) |
| node-redis and redis-py 4.3 do not survive their primary | [No fix built](../../bugs/frontend/node-redis-awaits-a-dead-node.md); it happens on Valkey too |
| RESP clients fail at an unreachable client port | Not reached |
| A forked worker hangs beside another user of OpenSSL | [Tried](../../bugs/client/fork-inherits-openssl-lock.md) |
| An entry never becomes durable on a tiny, full partition | Not reached; never reproduced |
| The space for commit marks has no proven bound | Not reached; never shown |
| A node stays down after a pause of etcd | Not reached; never reproduced |

### Delays and missing replicas

| Bug | Outcome |
|---|---|
| A rebuild takes minutes on a saturated machine | [Narrowed](../../bugs/replication/slow-rebuild.md) |
| Dumps do not finish under load | Narrowed, as above |
| One late node makes dumps and cuts time out | [Impossible](../../decisions/streams/cuts.md) above a round trip of 40 ms; otherwise not reached |
| `read_changes` reports an expired cursor late | [Fixed](../../bugs/client/expired-cursor-reported-late.md) |
| Overload suspends healthy nodes | [Narrowed](../../bugs/control/noisy-hosts-are-suspended-in-turn.md), in simulation only |
| Updates wait during the move of a busy slot | [Fixed](../../bugs/replication/busy-slot-move-delays-updates.md). The delay that remains builds up without a move too. |
| A rejoin over a slow link stalls calls | [Tried](../../bugs/client/retries-fill-slow-link.md) |
| A slow node is not suspended | Narrowed, as above |
| A slow disk stalls a slot for 4 s | Not reached; never reproduced |
| A stalling leader stretches timeouts | [Fixed](../../bugs/control/stopped-clock-hides-stalls.md): it is suspended |
| An empty node cannot replace a full, upgraded one | [Narrowed](../../bugs/storage/full-node-cannot-be-replaced.md) |
| An `MSET` of 30,000 keys takes over 10 s | Not reached; [reproduced](../../bugs/storage/large-mset-on-full-nodes.md) |
| A cold restart of 200 nodes on one machine is slow | Not reached |
| One second of a soak had a p99 of 68 s | Not reached; never reproduced |
| Lookups take seconds when the remaining disks have no headroom | Not reached; a documented limit of capacity |
| Six unconfirmed leads of 0.3.0 | Not reached |

### Limits and other promises

| Bug | Outcome |
|---|---|
| A small node exceeds `memory` | Not reached |
| The same, during the repair of a footer | Not reached |
| An overflow of the resend guard refuses new writes | [Narrowed](../../bugs/frontend/restarts-summarize-every-write.md) |
| Long or equal RESP pipelines fail without a fault | [Narrowed](../../bugs/frontend/long-pipeline-suspects-itself.md) |
| A native write gets an unknown outcome in a single failure | [Narrowed](../../bugs/clocks/request-timestamps-drift.md) |
| A write to a replaced version gets an unknown outcome | [Fixed](../../bugs/tables/replaced-write-has-unknown-outcome.md) |
| A retried update of a row of the wrong size gets an unknown outcome | [Fixed](../../bugs/tables/retry-of-wrong-size-has-unknown-outcome.md) |
| Conditional RESP writes had more unknown outcomes on 200 nodes | Not reached |
| A dump's spool grows without bound | [Narrowed](../../bugs/backups/spool-grows-until-the-cut.md) to writes that outrun its compaction |
| `dump` retries a malformed `--seed` | [Fixed](../../bugs/backups/malformed-seed-is-retried.md) |
| A killed export has no IDs file | [Tried](../../bugs/tables/export-interrupted-between-renames.md); the fix needs links, and was rejected |
| The rack rule, a dead etcd member and its certificate are not reported | [Fixed](../../bugs/control/dead-etcd-member-is-silent.md) |
| A scrub takes twice its period | [Fixed](../../bugs/storage/slow-scrub.md) |
| Tail latencies exceed their documented bounds | Not reached; this is speed |
| The README denied every wrong answer | Fixed |

### Unreliable tests

| Bug | Outcome |
|---|---|
| The test of a drain on nearly full nodes failed once | Not seen again |
| No soak passed, and the history of 200 nodes was not checked | [A soak](soak-of-an-hour.md) and [that history](where-the-time-goes.md) pass. |
| The soak abandoned slow dumps | [Fixed](audit-of-weakened-tests.md) |
| The test of equal writes fails on a shared processor | [Fixed](../../bugs/frontend/slowness-refuses-equal-writes.md), after it had failed CI |
| Few seeds catch three planted bugs | [Fixed](../../bugs/tooling/rarely-caught-planted-bugs.md) by directed tests |
| The recorder allowed late expiry, and the simulated client redirects | [Fixed](audit-of-weakened-tests.md) |
| The harness lost a connection before `AUTH` at a load of 400 | Not seen again |
| A test of opening a table without etcd failed once | Not seen again |
| Expected failures were not strict; `make demo` fails on a saturated disk | The first is [fixed](audit-of-weakened-tests.md). The second was not reached. |
| 18 earlier reproductions missed their trigger | They were ported; the other entry has their results. |
