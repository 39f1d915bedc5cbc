# Journal

Each entry describes the code at the time of its writing; [docs/](../docs) describes today's.
`scripts/write_journal_index.sh` generates this index.

| Directory | An entry has |
|---|---|
| [decisions](#decisions) | A problem, every option that was tried with its numbers, and the reason for the choice |
| [measurements](#measurements) | The method and the results of a benchmark or of a check |
| [bugs](#bugs) | A symptom, its cause, and each attempt to fix it |

## Decisions

### decisions/client

- [The client's cost of sending one batch to many nodes](decisions/client/client-fanout.md)
- [The client: threading, retries and CPU cost](decisions/client/client.md)
- [The cost of a batch to a caller with cold caches](decisions/client/cold-path.md)
- [The online store for Feast](decisions/client/feast.md)
- [One ranking of nodes for hedging, steering and failures](decisions/client/hedging.md)
- [The extra time of many tables, and of asyncio](decisions/client/python-call-overhead.md)
- [The Python client](decisions/client/python-client.md)
- [The PyTorch module and bfloat16](decisions/client/pytorch.md)
- [When the client chooses among replicas by itself](decisions/client/replica-choice.md)
- [Reaching a node whose client port does not answer](decisions/client/tunnels.md)
- [Recognizing a fast open loop of writes](decisions/client/write-delay-trial.md)

### decisions/clocks

- [One rule for the time by which keys expire](decisions/clocks/clock-quorum.md)
- [The downtime of a reboot does not count towards a time to live](decisions/clocks/downtime.md)
- [Expiry](decisions/clocks/expiry.md)
- [Expiry at a follower](decisions/clocks/follower-expiry.md)
- [Reads on a machine whose clock stops](decisions/clocks/frozen-clocks.md)
- [Reads when the client pauses together with the node](decisions/clocks/joint-pauses.md)
- [A time to live is measured in slot time](decisions/clocks/slot-time.md)

### decisions/control

- [Costs that grew with the cluster](decisions/control/control-plane-scaling.md)
- [An etcd that is slow, full, rebuilt or on one host](decisions/control/etcd-faults.md)
- [Heartbeats and failure detection](decisions/control/failure-detection.md)
- [Suspending only for delays that requests meet](decisions/control/false-suspensions.md)
- [Failing over sooner](decisions/control/fast-failover.md)
- [Moving leaders off an overloaded node](decisions/control/leader-balancing.md)
- [Confirming each slot map by a quorum of nodes](decisions/control/map-confirmation.md)
- [Surviving the loss or rollback of etcd](decisions/control/metadata-recovery.md)
- [Slots with two voters beyond a partition](decisions/control/partitions.md)
- [Placement and the size of the map](decisions/control/placement.md)
- [Registration: batches, duplicates and removed nodes](decisions/control/registration.md)
- [Outages that remain, and two that ended](decisions/control/remaining-outages.md)
- [Few peers per core: replicas on a ring](decisions/control/replica-ring.md)
- [Judging a node by its delay](decisions/control/slow-nodes.md)
- [Suspending a full, slow or trailing voter](decisions/control/suspension.md)
- [An overload of all nodes is no slow node](decisions/control/uniform-overload.md)

### decisions/frontend

- [The memory of client connections](decisions/frontend/client-memory.md)
- [One read path and one write path for two protocols](decisions/frontend/client-request-paths.md)
- [Moving connections by measured time](decisions/frontend/connection-balancing.md)
- [Dedicating cores to writes](decisions/frontend/dedicated-cores.md)
- [When a loop polls, and how loops exchange tasks](decisions/frontend/event-loop.md)
- [Nodes that forward the keys of a get](decisions/frontend/forwarding.md)
- [Large reads yield to small ones](decisions/frontend/large-reads.md)
- [Probe the client before a late pipeline runs](decisions/frontend/late-pipeline-probe.md)
- [Monitoring](decisions/frontend/monitoring.md)
- [Read keys of any slots over RESP](decisions/frontend/multi-slot-reads.md)
- [A share for writes in a saturated loop](decisions/frontend/overload.md)
- [Parsing, hashing and copying a put once](decisions/frontend/parse-once.md)
- [Reads ahead of background work](decisions/frontend/read-latency.md)
- [The throughput of cached reads](decisions/frontend/read-throughput.md)
- [Requests that have expired](decisions/frontend/request-deadlines.md)
- [Refuse the resend of a RESP write](decisions/frontend/resend-guard.md)
- [Nodes forward RESP commands, and clients see one shard](decisions/frontend/resp-forwarding.md)
- [Scans for clients](decisions/frontend/scan.md)
- [One scheduler for each core](decisions/frontend/scheduler.md)
- [One task per small message](decisions/frontend/small-messages.md)
- [How a loop receives and sends](decisions/frontend/socket-io.md)
- [What stock clients are told](decisions/frontend/stock-clients.md)
- [Lookups beside a bulk writer](decisions/frontend/write-pacing.md)

### decisions/replication

- [The cost of a batched update: whole windows on busy cores, and cache misses](decisions/replication/batched-update-cost.md)
- [Catch-up that converges](decisions/replication/catch-up.md)
- [A commit window that synchronous writers do not pay for](decisions/replication/commit-window.md)
- [One cache line per slot, one buffer per core, and shorter tasks](decisions/replication/compact-replicas.md)
- [Conditional writes](decisions/replication/conditional-writes.md)
- [Moving a large, busy slot](decisions/replication/copy-of-a-busy-slot.md)
- [Recovering a slot whose last replica has a corrupt record](decisions/replication/corrupt-last-replica.md)
- [Flow control without deadlock](decisions/replication/flow-control.md)
- [Reads from followers](decisions/replication/follower-reads.md)
- [Keeping slots available on full nodes](decisions/replication/full-nodes.md)
- [Linearizable reads without a leader](decisions/replication/leaderless-reads.md)
- [Hedging on a loaded cluster](decisions/replication/leases-under-load.md)
- [Moving slots without disturbing reads](decisions/replication/migration.md)
- [The peer transport](decisions/replication/peer-transport.md)
- [The safety rules of 0.4.0, and the test of each](decisions/replication/protocol-rules.md)
- [Entry types, and absorbing the puts of a hot key](decisions/replication/put-absorption.md)
- [One owner for the decision to answer a read](decisions/replication/read-authority.md)
- [Lookups during a reconfiguration](decisions/replication/reconfiguration-latency.md)
- [Remembering damage and repairing single records](decisions/replication/record-repair.md)
- [Lookup stalls while a node rejoins](decisions/replication/rejoin-stalls.md)
- [The components of the replicator](decisions/replication/replication-components.md)
- [Per-slot replication](decisions/replication/replication-protocol.md)
- [Replication by streams](decisions/replication/replication-streams.md)
- [Row updates on the leader](decisions/replication/row-updates.md)
- [Reserving space before a replica is placed](decisions/replication/space-reservation.md)
- [Standing read leases](decisions/replication/standing-read-leases.md)
- [A block of writes as the unit of admission, and the cost of a batched update](decisions/replication/write-block.md)
- [Exactly-once retries](decisions/replication/write-deduplication.md)
- [Removing needless unknown outcomes](decisions/replication/write-outcomes.md)
- [The CPU cost of a replicated write](decisions/replication/write-path.md)

### decisions/security

- [Roles, rotation and unauthenticated connections](decisions/security/access-control.md)
- [Named credentials](decisions/security/named-credentials.md)
- [The cluster ID in the password](decisions/security/pinned-passwords.md)
- [TLS](decisions/security/tls.md)

### decisions/storage

- [The cache's allocator and policy](decisions/storage/cache-policy.md)
- [Replacing and relocating a cached value](decisions/storage/cache-replacement.md)
- [Warm caches after a failover or a restart](decisions/storage/cache-warming.md)
- [Cleaning without reads or dead lookups](decisions/storage/cleaner-bytes.md)
- [A cleaner that keeps up with the writers](decisions/storage/cleaner-pipeline.md)
- [A sync per commit, a commit window or a shared sync](decisions/storage/commit-syncs.md)
- [Trusting a data directory only if it is whole](decisions/storage/data-directory.md)
- [Growing a partition's file beside commits](decisions/storage/file-growth.md)
- [The CPU cost of reads from a saturated device](decisions/storage/flash-read-cost.md)
- [Foreign partition files at an upgrade](decisions/storage/foreign-files-at-an-upgrade.md)
- [The layout of the index](decisions/storage/index-layout.md)
- [Sharing the device, and reading from flash](decisions/storage/io-scheduler.md)
- [The digest of long keys](decisions/storage/key-digest.md)
- [The CPU cost of a put in the frontend and the log](decisions/storage/log-path.md)
- [Ordering the log for recovery](decisions/storage/log-recovery.md)
- [Group commit, cleaning and reserved space](decisions/storage/log-space.md)
- [Lending idle memory to the cache](decisions/storage/memory-lending.md)
- [Less regular workloads on flash](decisions/storage/mixed-workloads.md)
- [An explicit reservation, and credit for a follower's space](decisions/storage/reservation.md)
- [The parameters of the index, the cache and the cleaner in 0.4.0](decisions/storage/storage-components.md)
- [Upgrades are a full stop and start](decisions/storage/upgrade-while-stopped.md)
- [Aligning writes to physical sectors](decisions/storage/write-alignment.md)

### decisions/streams

- [Change streams are pulled from the log, and verified by the client](decisions/streams/change-streams.md)
- [A cut holds appends, and trusts no clock](decisions/streams/cuts.md)

### decisions/tables

- [Tables with 16-byte IDs](decisions/tables/16-byte-ids.md)
- [A dump is a base and a stream per slot, up to one cut](decisions/tables/backups.md)
- [Imports from any iterator](decisions/tables/batch-imports.md)
- [Import, export, dump and restore](decisions/tables/bulk-data.md)
- [One call for the rows of several tables](decisions/tables/multi-table-calls.md)
- [The nodes hold the table catalog](decisions/tables/node-catalog.md)
- [Tables](decisions/tables/tables.md)
- [Versions of tables, and their publication](decisions/tables/versions.md)
- [Fencing imports and restores with writer tokens](decisions/tables/writer-tokens.md)

### decisions/tooling

- [The duration of CI](decisions/tooling/ci-duration.md)
- [The whole-cluster simulator, and what it found](decisions/tooling/cluster-simulation.md)
- [Containers](decisions/tooling/containers.md)
- [The real-process fault harness](decisions/tooling/fault-harness.md)
- [The linearizability checker](decisions/tooling/linearizability-checker.md)
- [The load generator: verifying every answer without becoming the bottleneck](decisions/tooling/load-generator.md)
- [Local clusters, configuration, lint and integration tests](decisions/tooling/operations-tooling.md)
- [Default cores, partitions and memory](decisions/tooling/resource-defaults.md)
- [What the simulator of 0.4.0 injects and checks](decisions/tooling/simulated-faults-and-checks.md)
- [Work that 0.4.0 leaves out](decisions/tooling/unmerged-work-of-0.4.0.md)

## Measurements

### measurements/client

- [One caller against 200 endpoints](measurements/client/fleet-client.md)

### measurements/cluster

- [The tests that 0.4.0 loosened or deleted](measurements/cluster/audit-of-weakened-tests.md)
- [Baseline](measurements/cluster/baseline.md)
- [The bounded rate of 0.4.0, and variants that did not raise it](measurements/cluster/bounded-rate-0.4.0.md)
- [Checks of the final code](measurements/cluster/checks-of-the-final-code.md)
- [Cost and independent checks of the new safety designs](measurements/cluster/checks-of-the-new-safety-designs.md)
- [Comparing a large node with one-core nodes](measurements/cluster/core-scaling.md)
- [Cost of the bug fixes to the main job](measurements/cluster/cost-of-the-fixes.md)
- [What the last fixes of 0.3.0 cost the main job](measurements/cluster/cost-of-the-last-fixes.md)
- [The main job on 24 and 200 nodes, with hedging](measurements/cluster/fanout-with-hedging.md)
- [Figures of the clients, the bulk commands, failovers and TLS that earlier manuals gave](measurements/cluster/figures-of-earlier-manuals.md)
- [Figures that the earlier pages on performance, scaling and capacity gave](measurements/cluster/figures-of-the-earlier-performance-pages.md)
- [The latency of a batch on 24 and 200 nodes](measurements/cluster/fleet-latency.md)
- [The load of one machine of the fleet](measurements/cluster/fleet-machine.md)
- [What a lookup costs, and what ends the main job's search](measurements/cluster/lookup-budget.md)
- [What limits the main job after each part of the new write path](measurements/cluster/main-job-limits.md)
- [The main job with hedging and the commit window](measurements/cluster/main-job-with-hedging-and-the-commit-window.md)
- [Measurements for release 0.3.0](measurements/cluster/measurements-0.3.0.md)
- [The outcome of each known bug of 0.4.0](measurements/cluster/outcome-of-each-bug-of-0.4.0.md)
- [A recorded check of release 0.3.0 on separate machines](measurements/cluster/recorded-check-0.3.0.md)
- [A recorded check of release 0.4.0](measurements/cluster/recorded-check-0.4.0.md)
- [A recorded check through the Python client and the bulk commands](measurements/cluster/recorded-client-check.md)
- [Release 0.3.0 on 3 to 200 machines](measurements/cluster/separate-machines-0.3.0.md)
- [Does the rate per node hold on 48 machines?](measurements/cluster/separate-machines-0.4.0.md)
- [Long simulator runs](measurements/cluster/simulation-runs.md)
- [A soak of an hour](measurements/cluster/soak-of-an-hour.md)
- [The state of the bugs of 0.4.0](measurements/cluster/state-of-the-bugs-of-0.4.0.md)
- [Where does the main job's time go on 200 machines?](measurements/cluster/where-the-time-goes.md)

### measurements/storage

- [How close the flash paths are to the device](measurements/storage/device-limits.md)

### measurements/streams

- [The speed and the cost of cuts and change streams](measurements/streams/cuts-and-streams.md)

### measurements/tables

- [Dumps, increments and restores](measurements/tables/backups.md)

## Bugs

### bugs/backups

- [The catalog's file had no reserved space after a copy or an upgrade](bugs/backups/catalog-lacks-reserved-space.md)
- [A working Python client could not dump once its first nodes were replaced](bugs/backups/checkpoint-needs-first-nodes.md)
- [A cluster that started from a cold copy reused table IDs](bugs/backups/cold-copy-reuses-table-ids.md)
- [One client's continuous cuts starved all others](bugs/backups/continuous-cuts-starve-others.md)
- [A stored cursor continued on another version of its table](bugs/backups/cursor-crosses-versions.md)
- [`dump` and `export` deleted files that had the names of their temporary files](bugs/backups/dump-deletes-foreign-files.md)
- [A dump reported a timeout that had not expired](bugs/backups/dump-fails-before-timeout.md)
- [A dump included a half-imported version, which the restored cluster published](bugs/backups/dump-includes-unfinished-import.md)
- [A dump silently omitted clients' keys that resembled internal ones](bugs/backups/dump-omits-keys-with-internal-prefix.md)
- [A dump did not finish beside 32,000 updates per second and lookups from flash](bugs/backups/dump-under-load.md)
- [`force-recover` did not recover a lost catalog unless a slot was lost too](bugs/backups/force-recover-ignores-lost-catalog.md)
- [`force-recover` took dead nodes for sources](bugs/backups/force-recover-relies-on-dead-nodes.md)
- [`force-recover` adopted another cluster's catalog](bugs/backups/forced-recovery-adopts-foreign-catalog.md)
- [After a forced restore, a new table got the ID of a lost one](bugs/backups/forced-restore-reuses-table-ids.md)
- [A forked worker kept the lock of a dump](bugs/backups/forked-worker-keeps-dump-lock.md)
- [Stopping the nodes in turn filled the last ones](bugs/backups/full-stop-fills-last-nodes.md)
- [An increment continued a history that a rollback had discarded](bugs/backups/increment-after-rollback.md)
- [One increment with `--table` made a restore omit everything else](bugs/backups/increment-narrows-restore.md)
- [A part that was killed after the cut failed the whole dump](bugs/backups/killed-part-fails-whole-dump.md)
- [A chain of 1,000 increments exceeded the default limit of file descriptors](bugs/backups/long-chain-exceeds-descriptor-limit.md)
- [Commands retried a malformed `--seed` until their timeout](bugs/backups/malformed-seed-is-retried.md)
- [`dump --overwrite` deleted the parts of another dump](bugs/backups/overwrite-deletes-parts-of-other-dump.md)
- [Release 0.4.0 accepted an upgraded directory, and lost its new tables](bugs/backups/release-accepts-upgraded-directory.md)
- [The spool grew without bound while a dump awaited its cut](bugs/backups/spool-grows-until-the-cut.md)
- [No node started after an upgrade from 0.1.0, if a later release had been tried before](bugs/backups/stale-map-file-blocks-upgrade.md)

### bugs/client

- [`put` refused arrays as values](bugs/client/arrays-are-not-bytes-like.md)
- [`AsyncClient.get_with_expiry` outlasted its timeout](bugs/client/async-expiry-read-ignores-timeout.md)
- [An asynchronous call read a reused key buffer](bugs/client/async-key-not-copied.md)
- [`AsyncClient.publish()` published another version than it was given](bugs/client/async-publish-reads-its-list-late.md)
- [An asynchronous scan read its options after the call had returned](bugs/client/async-scan-keeps-options-pointer.md)
- [A failed `backward()` left the other tables' updates in flight](bugs/client/backward-abandons-other-updates.md)
- [An `S16` array of keys lost its trailing zero bytes](bugs/client/byte-string-array-drops-zero-bytes.md)
- [A client read from and wrote to another cluster](bugs/client/client-follows-other-cluster.md)
- [A native client could not find a provisional leader](bugs/client/client-misses-provisional-leader.md)
- [A new routing table crashed a call that awaited a witness](bugs/client/clock-check-after-new-routes.md)
- [A forked or pickled Python client needed its seed node](bugs/client/copies-need-the-seed.md)
- [Concurrent `get_with_expiry()` calls exceeded the client's timeout tenfold](bugs/client/default-timeout-excludes-thread-wait.md)
- [`read_changes` took minutes to report an expired cursor](bugs/client/expired-cursor-reported-late.md)
- [A Python scan ended silently after a timeout](bugs/client/failed-iterator-ends-silently.md)
- [The Feast store could not use TLS](bugs/client/feast-cannot-use-tls.md)
- [One null creation time failed a Feast materialization](bugs/client/feast-null-creation-time.md)
- [A follower that refused the password failed a get](bugs/client/follower-refusal-fails-get.md)
- [A forked worker blocked forever in its first TLS call](bugs/client/fork-inherits-openssl-lock.md)
- [Workers that were forked from C returned each other's rows](bugs/client/fork-without-python-hooks.md)
- [`if_equal=None` turned a compare-and-set into a plain write](bugs/client/if-equal-none-writes-unconditionally.md)
- [An increment with expired cursors barely advanced](bugs/client/increment-with-expired-cursors.md)
- [An interrupt left asynchronous calls pending for ever](bugs/client/interrupt-loses-futures.md)
- [A Python call that had to connect ignored its timeout](bugs/client/lazy-connect-ignores-timeout.md)
- [Lists of rows were cast and rounded](bugs/client/list-rows-cast.md)
- [`make_fx` recorded the rows of `EmbeddingBag` as constants](bugs/client/make-fx-records-rows.md)
- [A repeated `WriteId` applied again if its batch had repeated the key](bugs/client/merged-item-loses-its-write-id.md)
- [A NumPy time to live wrapped around](bugs/client/numpy-ttl-wraps.md)
- [An overflow hid the other failures of its update](bugs/client/overflow-hides-failed-updates.md)
- [Busy trainers got unknown outcomes without a fault](bugs/client/paused-writer-reconnects.md)
- [A prefetch that started during `backward()` missed the module's own step](bugs/client/prefetch-misses-update-in-flight.md)
- [Python aborted at exit while a daemon thread was in a call](bugs/client/python-abort-at-exit.md)
- [Python used another cluster's table handle on its own cluster](bugs/client/python-accepts-foreign-table.md)
- [Python's first call failed with a NumPy timeout, or at exit](bugs/client/python-first-call-fails.md)
- [Python read a reused buffer too late, and lost masks](bugs/client/python-reads-arguments-late.md)
- [Python raised IndexError and OverflowError](bugs/client/python-wrong-exceptions.md)
- [A client with short, rare calls ignored the maps after a rollback](bugs/client/rare-calls-ignore-rolled-back-map.md)
- [Activation checkpointing and tracing gave `EmbeddingBag` the wrong rows](bugs/client/recomputation-reads-updated-rows.md)
- [An asynchronous update that raised ValueError leaked its arrays](bugs/client/refused-async-update-leaks.md)
- [A repeated write reported "no effect" although it was applied](bugs/client/repeated-write-reports-no-effect.md)
- [`requires_grad_(False)` did not freeze the rows](bugs/client/requires-grad-does-not-freeze-rows.md)
- [The oldest call queued last after each change of leader](bugs/client/rerouted-call-queues-last.md)
- [Retries filled a slow link, and a failover made no progress](bugs/client/retries-fill-slow-link.md)
- [A scan of large values never advanced](bugs/client/scan-discards-late-pages.md)
- [A scan once repeated 11,937 keys without a fault](bugs/client/scan-repeats-keys-without-a-fault.md)
- [A seed name was tried only at its first address](bugs/client/seed-name-one-address.md)
- [Gets with a short timeout never used leaderless reads](bugs/client/short-timeouts-never-bypass.md)
- [A silent node slowed the gets for healthy nodes](bugs/client/silent-node-slows-other-gets.md)
- [Open: a blocked client port delays calls by 4 s, where the manual named 1.5 s](bugs/client/silent-port-delays-the-tunnel.md)
- [Ctrl-C took up to 10 s](bugs/client/slow-keyboard-interrupt.md)
- [A large write never completed on a slow link](bugs/client/slow-link-never-completes.md)
- [A client never connected if a host lookup took over 2 s](bugs/client/slow-lookup-never-connects.md)
- [Rare calls with short timeouts never finished a handshake](bugs/client/sparse-calls-never-connect.md)
- [Calls failed if another cluster had taken a dead node's address](bugs/client/stale-leader-refusal-fails-calls.md)
- [A get with an unavailable slot discarded the results of healthy slots](bugs/client/stalled-get-discards-healthy-results.md)
- [A short timeout discarded the results of healthy leaders](bugs/client/timeout-discards-answered-keys.md)
- [`EmbeddingBag` failed in a thread once the main thread had returned](bugs/client/trainer-thread-fails-after-main-returns.md)
- [A node's restart corrupted the heap of a multi-threaded client](bugs/client/tunnel-close-frees-polled-connection.md)
- [An unused output failed `backward()`](bugs/client/undefined-gradient-fails-backward.md)
- [A leader's client port is unreachable (partly open)](bugs/client/unreachable-client-port.md)
- [`EmbeddingBag` ignored a `padding_idx` from 2^63 on](bugs/client/unsigned-padding-is-ignored.md)
- [One unused prefetch retained the IDs of every later step](bugs/client/unused-prefetch-leaks-memory.md)

### bugs/clocks

- [A dead peer's last sample confirmed a wrong clock](bugs/clocks/dead-peer-confirms-wrong-clock.md)
- [DEL counted an expired key on a leader whose clock was behind](bugs/clocks/del-counts-expired-key.md)
- [An earlier pause of a witness hid a joint pause of the client and the leader](bugs/clocks/earlier-witness-pause-hides-joint-pause.md)
- [Eight witnesses could share the client's host](bugs/clocks/eight-witnesses-on-one-host.md)
- [A write with a time to live waits 10 ms beside a dead node](bugs/clocks/expiring-write-awaits-a-dead-voter.md)
- [Keys expired early after a pause during an upgrade (open)](bugs/clocks/expiry-during-an-upgrade.md)
- [The first sample after a pause verified a wrong clock](bugs/clocks/first-sample-verifies-wrong-clock.md)
- [A follower's PTTL was low by a round trip](bugs/clocks/follower-ttl-is-low.md)
- [A former follower vouched for a stale get](bugs/clocks/former-voter-is-a-witness.md)
- [A leader replaced two paused followers, which then answered a get](bugs/clocks/leader-replaces-paused-followers.md)
- [Open: what stopped and wrong clocks still break](bugs/clocks/limits-of-clocks.md)
- [The reboot of one replica delayed expiry by its downtime](bugs/clocks/one-reboot-delays-expiry.md)
- [Keys were late by a pause of two of three nodes](bugs/clocks/pause-of-two-replicas-is-lost.md)
- [Replicas that paused together confirmed each other's clocks](bugs/clocks/paused-replicas-confirm-each-other.md)
- [A resumed node answered no write, and closed the connection after 12 s](bugs/clocks/probe-seems-to-precede-a-pause.md)
- [An expiring put made its slot lose a pause of the leader](bugs/clocks/put-hides-a-pause-of-its-leader.md)
- [`TTL`, scans and followers missed a pause of the leader](bugs/clocks/reads-miss-a-pause.md)
- [One rebooted leader delayed expiry](bugs/clocks/rebooted-leader-delays-expiry.md)
- [Successive pauses of different nodes made keys late](bugs/clocks/reconfiguration-hides-a-pause.md)
- [One request's timestamp made other clients' writes fail](bugs/clocks/request-timestamp-poisons-partition.md)
- [A client's request timestamps could stay wrong](bugs/clocks/request-timestamps-drift.md)
- [A resumed node answered `CLUSTER SLOTS` with `CLUSTERDOWN`](bugs/clocks/resumed-node-finds-no-primary.md)
- [A scan did not advance among many expired keys](bugs/clocks/scan-stalls-on-expired-keys.md)
- [The expiry sweeper appended to slots without a quorum](bugs/clocks/sweeper-appends-without-a-quorum.md)
- [During an upgrade, a node that awaited clock votes trusted its wrong clock](bugs/clocks/upgrade-trusts-clock-that-awaits-votes.md)
- [The first upgraded node trusted its wrong wall clock](bugs/clocks/upgraded-node-trusts-wrong-clock.md)
- [A wrong minority was most of one node's peers](bugs/clocks/wrong-minority-is-most-peers.md)
- [One rack with wrong clocks made the other racks delete keys](bugs/clocks/wrong-rack-outvotes-right-clocks.md)
- [One wrong wall clock deleted a third of the expiring keys](bugs/clocks/wrong-wall-clock-deletes-keys.md)

### bugs/control

- [Administration commands could act on another cluster](bugs/control/admin-commands-follow-reused-address.md)
- [An etcd backup, a stale leader and an empty node rolled slots back](bugs/control/backup-revives-old-leader.md)
- [`rebalance --cancel` did not end the drain of a node that was down](bugs/control/cancel-ignores-drain-of-down-node.md)
- [Leads in the control plane and its tools](bugs/control/control-plane-leads.md)
- [Each change of the controller restarts the repair delay](bugs/control/controller-change-restarts-repair-delay.md)
- [A copy that saturated a link got a node marked down](bugs/control/copy-drops-heartbeats.md)
- [A node in a crash loop was never replaced](bugs/control/crash-loop-prevents-repair.md)
- [Two damaged replicas stayed unavailable beside an empty node](bugs/control/damaged-pair-awaits-an-empty-node.md)
- [A dead member of etcd, or its expiring certificate, raised no warning](bugs/control/dead-etcd-member-is-silent.md)
- [A node reinstated the history that a forced restore had discarded](bugs/control/discarded-history-returns.md)
- [A controller that heard none of its peers kept its role](bugs/control/disconnected-controller-keeps-its-role.md)
- [`drain` misjudged its result beside a down node](bugs/control/drain-beside-a-down-node.md)
- [Short stalls of etcd kept `restore-metadata` from finishing](bugs/control/etcd-timeouts-block-a-restore.md)
- [`rebalance --cancel` did not end a drain that had not fitted](bugs/control/failed-drain-cannot-be-cancelled.md)
- [Voters that were cut off or paused kept writing after `force-recover`](bugs/control/force-recover-beside-running-voters.md)
- [`force-recover` emptied slots silently, and ignored intact replicas](bugs/control/force-recover-empties-slots.md)
- [`force-recover` refused although two nodes were up](bugs/control/force-recover-ignores-draining-node.md)
- [Open: `force-recover` refuses once the last two voters are lost](bugs/control/force-recover-needs-a-running-voter.md)
- [The cluster stalled again after a forced recovery](bugs/control/forced-quorum-regains-dead-nodes.md)
- [A forced restore rolled back the maps of running nodes](bugs/control/forced-restore-skips-running-nodes.md)
- [Two voters could not commit over a link that dropped large packets](bugs/control/large-packet-loss-stops-two-voters.md)
- [The loss of one of three racks stopped every failover](bugs/control/large-rack-takes-the-quorum.md)
- [Tables did not open after etcd and the controller had failed together](bugs/control/last-map-of-a-failed-controller.md)
- [A second failure stopped slots for the whole repair delay](bugs/control/last-voter-awaits-repair-delay.md)
- [Slots with one live voter raised no critical alert](bugs/control/last-voter-counts-as-reconfiguring.md)
- [A learner's failed link got a healthy voter marked down](bugs/control/learner-link-evicts-voter.md)
- [After 256 unconfirmed maps, a returning node took etcd for rolled back](bugs/control/long-lineage-fences-intact-etcd.md)
- [The recovery from a mistaken `cluster init` never worked](bugs/control/mistaken-init-blocks-restore.md)
- [`move-slots` returned while a node named the old leader](bugs/control/move-returns-before-nodes-apply-it.md)
- [Nodes on new addresses waited for each other](bugs/control/moved-nodes-wait-for-each-other.md)
- [Voters that got none of each other's writes counted as healthy](bugs/control/mutually-trailing-voters-count-as-healthy.md)
- [A new cluster of three waited for a node that had registered and died](bugs/control/new-cluster-awaits-dead-node.md)
- [Empty new nodes marked every data node down](bugs/control/new-nodes-depose-data-nodes.md)
- [The first node of a new rack received every slot](bugs/control/new-rack-takes-every-slot.md)
- [Nodes connected to themselves after a failover](bugs/control/node-dials-itself.md)
- [A node that answered heartbeats but could not replicate was never replaced](bugs/control/node-that-cannot-replicate-stays-up.md)
- [Nodes on shared hosts were suspended in turn](bugs/control/noisy-hosts-are-suspended-in-turn.md)
- [Two overlapping drains put two voters in one rack](bugs/control/overlapping-drains-share-rack.md)
- [A node exited with a false "another process registered"](bugs/control/registration-lost-in-a-rollback.md)
- [The rejoin delay of a flapping node kept slots stopped](bugs/control/rejoin-delay-keeps-slots-stopped.md)
- [A removed node's directory rejoined under a reused ID](bugs/control/removed-directory-displaces-new-node.md)
- [Nodes never learned of a replaced etcd member](bugs/control/replaced-etcd-members-are-unknown.md)
- [A replacement machine waited for nodes that could not mark its predecessor down](bugs/control/replacement-awaits-spare-nodes.md)
- [A node that died while etcd was paused did not rejoin](bugs/control/restart-after-an-etcd-pause.md)
- [`restore-metadata` counted empty nodes and old lists as witnesses](bugs/control/restore-counts-false-witnesses.md)
- [`restore-metadata` brought a removed node back](bugs/control/restore-revives-removed-node.md)
- [A restarted voter waited for the catch-up of its substitute](bugs/control/returned-voter-waits-for-learner.md)
- [A returning node suspended its peer, in a cycle](bugs/control/returning-node-suspends-its-peer.md)
- [One machine with etcd and a leader came back old, and a put was lost](bugs/control/rollback-to-before-an-activation.md)
- [A quorum set that had shrunk tolerated too few old disks](bugs/control/shrunk-quorum-set-rolls-back.md)
- [A slow node kept or regained its votes](bugs/control/slow-node-keeps-or-regains-its-votes.md)
- [One node's short stalls kept a healthy node down](bugs/control/stalling-peer-blocks-rejoin.md)
- [A node whose clock stopped in its stalls was never suspended](bugs/control/stopped-clock-hides-stalls.md)
- [A target that the map's nodes lack aborted the controller](bugs/control/target-without-a-node-aborts-controller.md)
- [A leader with an unreadable disk was asked to lead again](bugs/control/unreadable-leader-is-asked-to-lead.md)
- [One unreadable sector in `slot_maps` stopped every start](bugs/control/unreadable-slot-map.md)
- [`/health` passed on a node that could not register](bugs/control/unregistered-node-reports-health.md)

### bugs/frontend

- [A core's busy time started at the machine's uptime](bugs/frontend/busy-time-starts-at-uptime.md)
- [Open: a rolling restart with new addresses disconnects redis-py and ioredis 6](bugs/frontend/clients-know-only-replaced-addresses.md)
- [Later commands overtook a redirected or refused one](bugs/frontend/commands-overtake-a-refused-command.md)
- [A pipelined read was older than an earlier forwarded one](bugs/frontend/direct-read-older-than-forwarded.md)
- [An eviction made clients resend forgotten writes](bugs/frontend/eviction-causes-a-resend.md)
- [Pipelines of EXPIRE timed out on a healthy cluster](bugs/frontend/expire-pipelines-time-out.md)
- [A node kept serving a batch of gets after its timeout](bugs/frontend/expired-get-frame-continues.md)
- [A failed resend was known only to its leader](bugs/frontend/failed-resend-is-known-only-to-its-leader.md)
- [A write from before a pause of the clocks looked recent](bugs/frontend/frozen-receiver-looks-prompt.md)
- [valkey-glide stops answering if a scan overlaps a redirect](bugs/frontend/glide-deadlocks-in-a-scan.md)
- [valkey-glide and ioredis spread their commands over the replicas of a dead primary](bugs/frontend/glide-reorders-a-batch.md)
- [One HTTP request crashed a node](bugs/frontend/http-range-header-overflows-the-stack.md)
- [Open: a load balancer's idle timeout refuses every run of a periodic job](bugs/frontend/idle-reset-looks-like-a-lost-reply.md)
- [Open: ioredis lists no primary after its idle connection breaks](bugs/frontend/ioredis-lists-no-primary.md)
- [Open: after a crash, ioredis runs a `SET` after the later `DEL`](bugs/frontend/ioredis-reorders-after-a-crash.md)
- [A replaced leader answered TRYAGAIN without end](bugs/frontend/isolated-leader-never-redirects.md)
- [Forwarded commands on large values failed, and made others fail](bugs/frontend/large-values-fence-a-shared-link.md)
- [A stalled link ended a slow pipeline](bugs/frontend/link-outage-looks-like-an-idle-client.md)
- [The resend of a long pipeline was applied twice](bugs/frontend/long-pipeline-is-forgotten.md)
- [A long pipeline made its own writes suspect](bugs/frontend/long-pipeline-suspects-itself.md)
- [A pipeline behind a long `MGET` reply hung, and was then resent](bugs/frontend/long-reply-blocks-shedding.md)
- [Longer pipelines evicted one that was about to be resent](bugs/frontend/longer-pipelines-evict-a-lost-one.md)
- [A maximal MGET exceeds the memory of a small node](bugs/frontend/maximal-mget-exceeds-small-nodes.md)
- [The fences of many connections exceeded memory, and merging them lost the order](bugs/frontend/merged-fences.md)
- [An MGET within its limit was refused if its values were on flash](bugs/frontend/mget-limit-counts-record-overhead.md)
- [MGETs starved the other flash reads of their core](bugs/frontend/mgets-starve-flash-reads.md)
- [Monitoring commands were outside the memory budget](bugs/frontend/monitoring-replies-exceed-memory.md)
- [A native write closed the connection of a probed `SET NX`](bugs/frontend/native-write-closes-a-probed-connection.md)
- [The answered part of a pipeline was applied twice](bugs/frontend/node-interrupts-a-pipeline.md)
- [node-redis waits for a dead node (open)](bugs/frontend/node-redis-awaits-a-dead-node.md)
- [The input of paused connections exceeded a small node's memory](bugs/frontend/paused-connections-exceed-memory.md)
- [The holds of a pipeline added up, and refused healthy slots](bugs/frontend/pipeline-holds-add-up.md)
- [Pipelined GETs returned an older value after a newer one](bugs/frontend/pipelined-gets-go-backwards.md)
- [Behind a proxy, a resent `GETDEL` lost its value](bugs/frontend/proxy-hides-a-client-timeout.md)
- [A publication closed the connection of a `GETROWS`](bugs/frontend/publication-closes-getrows.md)
- [QUIT dropped the replies that a client read slowly](bugs/frontend/quit-drops-slowly-read-replies.md)
- [Open: with redirects, a `DEL` overtakes the `SET` before it](bugs/frontend/redirect-reorders-asynchronous-writes.md)
- [Two kinds of redis-py cluster client never failed over](bugs/frontend/redis-py-cannot-leave-its-primary.md)
- [redis-py 4.3 keeps failing after one failover (open)](bugs/frontend/redis-py-keeps-a-foreign-connection.md)
- [A rejected connection had the ID of an accepted one](bugs/frontend/rejected-connection-shares-an-id.md)
- [Open: an isolated node notices no outage, and an idle connection never forgets one](bugs/frontend/resend-after-an-unnoticed-outage.md)
- [A resend that began at no tracked start was applied twice](bugs/frontend/resend-from-an-untracked-start.md)
- [Four resends that look like new writes](bugs/frontend/resends-that-look-new.md)
- [RESP SCAN ended normally without the keys of a slot that had moved](bugs/frontend/resp-scan-misses-a-moved-slot.md)
- [Repeated restarts refused all RESP writes for 60 s](bugs/frontend/restarts-summarize-every-write.md)
- [The values that writes return were outside the memory budget](bugs/frontend/returned-values-exceed-memory.md)
- [A stock client's scan missed the node that had replaced another](bugs/frontend/scan-misses-replacement-node.md)
- [With redirects, a scan missed the slots that moved](bugs/frontend/scan-of-leaders-misses-a-moved-slot.md)
- [Many scanning connections starved other clients](bugs/frontend/scans-starve-other-requests.md)
- [Slow HTTP clients kept health checks from being answered](bugs/frontend/slow-http-clients-block-health-checks.md)
- [`SLOWLOG` omitted forwarded commands](bugs/frontend/slowlog-omits-forwarded-commands.md)
- [Slow processors made the resend guard refuse writes](bugs/frontend/slowness-refuses-equal-writes.md)
- [The smallest nodes accepted 736 clients instead of 4,096](bugs/frontend/smallest-node-accepts-too-few-clients.md)
- [A client with an old map scanned only two of three nodes](bugs/frontend/stale-client-scans-too-few-nodes.md)
- [An idle connection made an equal write fail at once](bugs/frontend/stale-wait-refuses-a-write.md)
- [`SET NX` before a `GET` was refused](bugs/frontend/stalled-read-declines-a-probe.md)
- [Start-up pages took the smallest node's margin](bugs/frontend/start-up-pages-take-the-smallest-nodes-margin.md)
- [A node closed clients that read steadily](bugs/frontend/steady-reader-is-closed.md)
- [A stock client's resend applies a write twice](bugs/frontend/stock-clients-resend-applied-writes.md)
- [A stopping node never sent its refusals to redis-py](bugs/frontend/stopping-node-withholds-its-refusals.md)
- [Table lookups were throttled like low-priority writes](bugs/frontend/table-lookups-run-as-low-priority.md)
- [One slot's timeout ended the retries of a healthy slot](bugs/frontend/timeout-ends-retries-of-other-leaders.md)
- [After `QUIT` over TLS, the next equal write was refused](bugs/frontend/tls-alert-causes-a-reset.md)
- [A node's topology contradicted its own redirect](bugs/frontend/topology-contradicts-a-redirect.md)
- [Requests for an unavailable slot stalled other clients](bugs/frontend/unavailable-slot-stalls-other-clients.md)
- [Writes behind an unread reply stalled, and were refused](bugs/frontend/unread-reply-stalls-writes.md)

### bugs/replication

- [A conditional write took effect and was reported as failed](bugs/replication/applied-condition-reported-as-failed.md)
- [The move of a large, busy slot delayed its updates by over 10 s](bugs/replication/busy-slot-move-delays-updates.md)
- [A cold start waited for a replay to a voter with an empty disk](bugs/replication/cold-start-awaits-empty-voter.md)
- [After a power loss, a slot waits for its third replica](bugs/replication/cold-start-needs-three-replicas.md)
- [Copies renewed a summary of the resend guard](bugs/replication/copies-renewed-a-resend-summary.md)
- [A rolling upgrade from 0.1.0 blocked slots](bugs/replication/direct-upgrade-from-first-release.md)
- [A follower that could not use its read lease stalled writes every 1.4 s](bugs/replication/distant-follower-stalls-writes.md)
- [An outage of etcd stopped the slots that were reconfiguring](bugs/replication/etcd-outage-during-reconfiguration.md)
- [A quick restart disabled leaderless reads for that node's next failure](bugs/replication/fast-restart-disables-leaderless-reads.md)
- [A first attempt took effect after its retry had been rejected](bugs/replication/first-attempt-outlives-rejected-retry.md)
- [A get that started 0.2 s after a crash waited for the failover](bugs/replication/first-get-after-a-crash-waits.md)
- [Deletes failed on a disk that filled while etcd was down](bugs/replication/full-disk-without-etcd-blocks-deletes.md)
- [A put that only the leader's index could take blocked the deletes behind it](bugs/replication/full-follower-blocks-deletes.md)
- [A full voter waited for a confirmation that 0.2.0 never sends](bugs/replication/full-voter-awaits-old-release.md)
- [A full voter dropped its replica while another voter had an empty disk](bugs/replication/full-voter-drops-second-copy.md)
- [A full voter kept its outdated contents while a slot had recovery sources](bugs/replication/full-voter-keeps-outdated-contents.md)
- [A write that had been held got an unknown outcome right after its append](bugs/replication/held-write-times-out-at-its-append.md)
- [An empty pending leader delayed a cold start as a follower](bugs/replication/lagging-leader-delays-cold-start.md)
- [A node deleted the last replica of a slot because the map did not name it](bugs/replication/last-replica-deleted-as-unnamed.md)
- [A leaderless session could outlast the leader's return](bugs/replication/leaderless-session-never-ends.md)
- [A planned move gave large batches an unknown outcome](bugs/replication/move-forgets-request-ids.md)
- [A node of an earlier release could join an upgraded cluster](bugs/replication/old-release-joins-upgraded-cluster.md)
- [An entry that the only other voter refused blocked its slot's deletes](bugs/replication/refused-entry-blocks-deletes.md)
- [A corrupt record was never repaired on a full cluster](bugs/replication/repair-waits-on-a-full-disk.md)
- [A repeated write ID applied a write whose condition had failed](bugs/replication/repeated-id-applies-a-failed-write.md)
- [A repeated forced recovery left replicas that differed](bugs/replication/repeated-recovery-diverges.md)
- [A restarting node described an empty cluster](bugs/replication/restarting-node-reports-an-empty-map.md)
- [A resumed import or restore reverted newer writes](bugs/replication/resumed-write-reverts-newer-writes.md)
- [The retries of one slot took quadratic time](bugs/replication/retries-take-quadratic-time.md)
- [A reused epoch can leave a conflicting entry](bugs/replication/reused-epoch-leaves-conflicting-entry.md)
- [A rebuild starved beside queued lookups](bugs/replication/slow-rebuild.md)
- [A small node exceeds its memory while a peer rejoins](bugs/replication/small-node-exceeds-memory-in-a-rejoin.md)
- [Five delays that had no explanation](bugs/replication/unexplained-delays.md)
- [Leads that are not yet bugs](bugs/replication/untested-leads.md)

### bugs/security

- [A reload accepted a certificate that every client refused](bugs/security/certificate-lacks-client-host.md)
- [A credential could block or end another team's restore](bugs/security/credential-aborts-foreign-restore.md)
- [Python 3.13 rejected the manual's certificates](bugs/security/documented-ca-lacks-key-usage.md)
- [A reload of a deeply dotted TOML key crashed the node](bugs/security/dotted-toml-key-crashes-node.md)
- [A team's dump failed with "Permission denied" when its table's old version was dropped](bugs/security/dump-is-denied-after-version-drop.md)
- [The expiry of a CA raised no alert](bugs/security/expired-issuer-raises-no-alert.md)
- [One credential's request timestamps made another team's writes time out](bugs/security/future-timestamps-block-writers.md)
- [A team could end an admin's restore of many tables](bugs/security/guessed-input-id-ends-restore.md)
- [A reader could release or end another client's cut](bugs/security/guessed-token-releases-a-cut.md)
- [A named credential could not run `slotkv import` into its own existing table](bugs/security/import-into-own-table-is-denied.md)
- [One credential's jobs blocked every import and restore for good](bugs/security/jobs-without-tables-block-imports.md)
- [`write_keys = ["*"]` could not reach keys that resemble a row key](bugs/security/key-pattern-misses-binary-keys.md)
- [One --server-option removed all earlier ones](bugs/security/local-start-drops-server-options.md)
- [A deeply nested admin request crashed the node](bugs/security/nested-json-crashes-node.md)
- [`open_tables()` told a credential whether another team's table exists](bugs/security/open-tables-reveals-names.md)
- [An outdated node let a key pattern reach the rows of a new table](bugs/security/outdated-node-authorizes-row-keys.md)
- [With `cpus` set, every reload failed](bugs/security/reload-fails-with-cpus.md)
- [Removing a password stalled every writer of a core for 5 s](bugs/security/removed-password-stalls-writers.md)
- [A password rotation made a node ignore a busy client for 2 s](bugs/security/revoked-client-is-ignored.md)
- [The runbook left etcd open, and made every client an administrator](bugs/security/runbook-leaves-etcd-open.md)
- [Stalled TLS handshakes kept new clients out](bugs/security/stalled-tls-handshakes-lock-clients-out.md)
- [A reload of a truncated configuration file removed the passwords](bugs/security/truncated-configuration-removes-passwords.md)

### bugs/storage

- [Readers raced with a sweep on the size of a cache block](bugs/storage/cache-block-size-race.md)
- [A cluster that was 60% full refused puts](bugs/storage/capacity-falls-during-cleaning.md)
- [One corrupt byte turned a retained entry into an empty one](bugs/storage/corrupt-frame-becomes-empty-entry.md)
- [The cleaner gave a corrupt record of an unfinished copy another record's expiry time](bugs/storage/corrupt-record-of-a-copy-loses-its-expiry.md)
- [Scan cursors could reveal the keys that abort a node](bugs/storage/cursors-reveal-index-hash.md)
- [Deleting a `.damaged` file freed no space](bugs/storage/deleted-damaged-file-keeps-its-space.md)
- [A partition file of a discarded history overrode two intact replicas](bugs/storage/discarded-history-overrides-two-replicas.md)
- [Puts were refused while the fill ratio was far below 1](bugs/storage/disk-full-below-the-reported-limit.md)
- [Two keys with one index hash stopped scans, copies and leader transfers](bugs/storage/equal-hashes-stop-cursors.md)
- [Puts got OOM at 58% of the index after keys had lost their expiry times](bugs/storage/expiry-slabs-stay-unused.md)
- [A nearly empty partition stayed full for good](bugs/storage/flush-of-deferred-origins-never-ends.md)
- [The repair of corrupt footers took over a minute on a partition that was 78% full](bugs/storage/footer-repair-drops-one-slot-at-a-time.md)
- [An empty node could not replace a full one with equal settings](bugs/storage/full-node-cannot-be-replaced.md)
- [One large write on a nearly full disk blocked the deletes that would have made room](bugs/storage/large-entries-on-a-full-disk.md)
- [Open: a large `MSET` times out on overloaded nodes with full disks](bugs/storage/large-mset-on-full-nodes.md)
- [A maximal MSET timed out while the cache handed memory to the index](bugs/storage/large-mset-waits-for-the-cache.md)
- [A node with a full index did not start after `disk` was raised past 64 GiB per partition](bugs/storage/larger-disk-overflows-index.md)
- [Damage that no scrub looked at discarded the partition at the next restart](bugs/storage/latent-damage-in-the-replay-window.md)
- [Commit marks used up the last space of a full partition](bugs/storage/marks-exhaust-the-log.md)
- [Recovery overwrote a partition file that it could not explain](bugs/storage/recovery-overwrites-an-unknown-file.md)
- [One refused MSET kept a node suspended](bugs/storage/refused-mset-leaves-the-index-full.md)
- [A node could not restart with the keys that it had just held](bugs/storage/restart-overflows-the-index.md)
- [A partition that recovery set aside raised no alert](bugs/storage/set-aside-partition-raises-no-alert.md)
- [A scrub took over twice its period](bugs/storage/slow-scrub.md)
- [Bytes of an earlier write passed their checksums](bugs/storage/stale-pages-and-batches.md)
- [A start hung on another program's lock in the data directory](bugs/storage/start-hangs-on-foreign-lock.md)
- [A node could not start on a full file system, or with one unreadable sector](bugs/storage/start-without-space-or-with-a-bad-sector.md)
- [Foreign files on two nodes verified each other at an upgrade](bugs/storage/two-foreign-files-verify-each-other.md)
- [A power loss discarded every replica if its torn sectors were unreadable](bugs/storage/unreadable-torn-sector.md)
- [After an upgrade, a disk of 1 MB values that was 84% full refused every put](bugs/storage/upgrade-fills-a-disk-of-large-values.md)
- [A recalled loan evicted rows that fit without it](bugs/storage/warm-cache-test-misses-its-ratio.md)
- [A copy on XFS stopped the original directory](bugs/storage/xfs-copy-stops-the-original.md)

### bugs/tables

- [A restore after an abandoned one skipped the keys](bugs/tables/abandoned-restore-resumes.md)
- [A cancelled import made its own repetition fail](bugs/tables/cancelled-import-overtakes-its-repetition.md)
- [A cancelled `AsyncClient.publish()` replaced a later publication](bugs/tables/cancelled-publication-overtakes.md)
- [Below its limit of 100,000 tables, the catalog outgrew its file and could never change again](bugs/tables/catalog-outgrows-its-file.md)
- [Puts of catalog keys used up the space for deletes](bugs/tables/catalog-puts-exhaust-the-reserve.md)
- [One unavailable catalog slot failed a whole table](bugs/tables/catalog-slot-stops-table.md)
- [A repeated import or restore started again, and reverted newer writes](bugs/tables/chmod-restarts-import.md)
- [Without etcd, waiting commands made `open_table()` time out](bugs/tables/commands-starve-queries.md)
- [A put that outlasted a drop left its row behind](bugs/tables/delayed-put-outlasts-drop.md)
- [`publish()` reported "had no effect", and the version became live](bugs/tables/denied-command-takes-effect.md)
- [`table drop` could fail after it had finished](bugs/tables/drop-fails-after-it-has-finished.md)
- [A table could not be dropped on a full cluster](bugs/tables/drop-fails-on-full-cluster.md)
- [A drop by name deleted a new table, or dropped nothing](bugs/tables/drop-guesses-its-table.md)
- [A dump shortened the largest expiry time](bugs/tables/dump-shortens-expiry.md)
- [A dump had half of a table](bugs/tables/dump-splits-table.md)
- [Dumps failed, or never ended, beside lookups from flash](bugs/tables/dumps-beside-a-busy-cleaner.md)
- [A Parquet part without rows failed `import_batches`](bugs/tables/empty-part-file-fails-import.md)
- [A table refused all writes for a whole outage of etcd that began during a publication](bugs/tables/etcd-outage-freezes-table.md)
- [An export that was killed while it renamed its files left no usable pair](bugs/tables/export-interrupted-between-renames.md)
- [Five faults of versions and batch imports](bugs/tables/first-faults-of-versions.md)
- [GETROWS returned rows with their optimizer state](bugs/tables/getrows-returns-optimizer-state.md)
- [Imports that could revert nothing were refused](bugs/tables/harmless-imports-are-refused.md)
- [Imported rows got a time to live that the caller had not asked for](bugs/tables/import-changes-table-options.md)
- [An import seemed to exceed its rate after a drain](bugs/tables/import-exceeds-its-rate-after-a-drain.md)
- [`import` missed changes made through `numpy.memmap`](bugs/tables/import-misses-mapped-writes.md)
- [Repetitions of imports were still guessed](bugs/tables/import-repetitions-that-remain.md)
- [Imports from equal paths on two machines published an incomplete table](bugs/tables/imports-share-a-path.md)
- [Imports into other tables aborted publications](bugs/tables/imports-starve-the-barrier.md)
- [One large MSET ended the change streams of its slot](bugs/tables/large-mset-expires-streams.md)
- [`export --resume` published files of any age](bugs/tables/late-export-resumes-its-renames.md)
- [A late repetition of an import counted as new](bugs/tables/late-repetition-counts-as-new.md)
- [A replaced restore reverted puts after a change of leader](bugs/tables/late-retry-reaches-another-leader.md)
- [Eight drops with `--max-rate` blocked every later drop](bugs/tables/limited-drops-block-others.md)
- [`list_tables()` returned two live tables of one name](bugs/tables/listing-mixes-catalog-versions.md)
- [`resume=True` was refused after a finished import of over 16 MiB](bugs/tables/long-finished-batches-cannot-resume.md)
- [A long call for several tables lost its answered rows](bugs/tables/multi-table-timeout-loses-rows.md)
- [A client of 0.2.0 turned an importing table into a dropped one](bugs/tables/old-client-discards-import.md)
- [A drop of 0.2.0 emptied a table that was being imported](bugs/tables/old-drop-empties-hidden-table.md)
- [An overflowing sum of one repeated ID cancelled the whole update](bugs/tables/overflowing-sum-cancels-the-update.md)
- [`read_parquet` imported pages with wrong checksums](bugs/tables/parquet-checksums-are-ignored.md)
- [`read_parquet` shifted the rows of a `list_view` column](bugs/tables/parquet-list-view-shifts-rows.md)
- [A change stream expired once each voter had lost a write to a failover](bugs/tables/past-isolations-expire-stream.md)
- [A run that was paused before its first checkpoint wrote everything again](bugs/tables/paused-run-starts-after-its-repetition.md)
- [A periodic dump silently continued a failed one](bugs/tables/periodic-dump-is-stale.md)
- [The progress line overwrote a dump's header](bugs/tables/progress-line-corrupts-dump.md)
- [A publication froze its table for as long as half of the voters were down](bugs/tables/publication-is-never-aborted.md)
- [A raw write of a row key bypassed the catalog](bugs/tables/raw-row-key-bypasses-catalog.md)
- [The Python readers mixed two models if a file was saved again](bugs/tables/reader-mixes-rewritten-file.md)
- [The Python readers refused ordinary files](bugs/tables/readers-refuse-ordinary-files.md)
- [A republished version refused a put](bugs/tables/refusal-after-a-rollback.md)
- [A `drop_table()` that had raised `ConflictError` deleted the live table](bugs/tables/refused-command-takes-effect-later.md)
- [A drop that reported "no effect" had dropped the table](bugs/tables/refused-drop-takes-effect.md)
- [An input with a repeated ID could not be resumed or imported twice](bugs/tables/repeated-id-fails-comparison.md)
- [An import that was repeated after a publication overwrote the new version](bugs/tables/repeated-import-overwrites-new-version.md)
- [Parts of a restore that were repeated together refused each other](bugs/tables/repeated-parts-of-a-restore.md)
- [The repetition of a finished import or restore reverted newer writes](bugs/tables/repetition-of-a-finished-run.md)
- [A repeated import reverted a later import of the same IDs](bugs/tables/repetition-reverts-import-of-same-ids.md)
- [A write to a replaced version got `kUnknownOutcome` instead of `kTableReplaced`](bugs/tables/replaced-write-has-unknown-outcome.md)
- [`restore --merge` deleted live keys](bugs/tables/restore-deletes-live-keys.md)
- [Ctrl-C did not stop a restore or an import from Python](bugs/tables/restore-ignores-interrupt.md)
- [The last parts of a restore exceeded the catalog's limit for jobs](bugs/tables/restore-parts-exceed-job-limit.md)
- [A restore brought table IDs back](bugs/tables/restore-reuses-table-ids.md)
- [An import that was repeated after another one mixed both](bugs/tables/resumed-import-mixes-two-inputs.md)
- [A repeated restore skipped deleted keys that had expiry times](bugs/tables/resumed-restore-skips-expiring-keys.md)
- [A resumed import or restore skipped rows that another job had replaced](bugs/tables/resumption-skips-replaced-rows.md)
- [A retried update of a row with the wrong size got an unknown outcome](bugs/tables/retry-of-wrong-size-has-unknown-outcome.md)
- [Release 0.4.0 accepted an upgraded directory, and lost its new tables](bugs/tables/rollback-skips-catalog-commands.md)
- [The repetition of a finished import reverted a concurrent write](bugs/tables/second-import-reverts-concurrent-write.md)
- [A run that was refused for space twice needed `--overwrite`](bugs/tables/second-refusal-needs-overwrite.md)
- [A second dump or export rewrote the published output](bugs/tables/second-run-rewrites-published-output.md)
- [No catalog command completed if etcd took over 0.5 s per call](bugs/tables/slow-etcd-fails-commands.md)
- [`status` and `wait-healthy` said nothing about the table catalog](bugs/tables/status-omits-the-catalog.md)
- [A paused restore kept writing, and two restores mixed their rows](bugs/tables/superseded-restore-keeps-writing.md)
- [A table's lease did not end while its machine was suspended](bugs/tables/table-lease-survives-suspend.md)
- [After `restore --table` into a new cluster, table IDs counted from 1](bugs/tables/table-restore-starts-ids-at-one.md)
- [A restore failed as "taken over" after 1,024 imports of other tables](bugs/tables/unrelated-imports-supersede-restore.md)
- [A 16-bit table with over 262,144 elements per row refused every update](bugs/tables/wide-half-rows-refuse-updates.md)

### bugs/tooling

- [`--check-config` accepted limits with which no node starts](bugs/tooling/check-config-accepts-unusable-limits.md)
- [The command line misread empty arguments, and those that start with -h](bugs/tooling/cli-misreads-arguments.md)
- [Two fault tests failed while their machine was being suspended](bugs/tooling/fault-tests-assume-a-steady-wall-clock.md)
- [The fixture of 0.4.0 passed only in the boot that wrote it](bugs/tooling/fixture-expects-the-boot-that-wrote-it.md)
- [A test ran `force-recover` before all nodes had rejoined](bugs/tooling/forced-recovery-test-raced-with-a-rejoin.md)
- [The simulator rejected a late expiry that the manual documents](bugs/tooling/fork-check-omits-a-documented-delay.md)
- [A test of a frozen table often missed the freeze](bugs/tooling/freeze-test-missed-its-window.md)
- [`/health` said `ok` on a node without a slot map](bugs/tooling/health-passes-without-a-slot-map.md)
- [The ioredis test program sometimes never exited](bugs/tooling/ioredis-test-never-exits.md)
- [`slotkv local` on a copied directory controlled the original's processes](bugs/tooling/local-copy-controls-original.md)
- [A stopped local cluster could not recover from the loss of etcd's data](bugs/tooling/local-start-after-etcd-loss.md)
- [`local start` failed after `remove-node`](bugs/tooling/local-start-after-remove-node.md)
- [`local start` waited for a node that had exited](bugs/tooling/local-start-awaits-exited-node.md)
- [`local start` could not reach nodes that it had given a password file](bugs/tooling/local-start-ignores-password-file.md)
- [The packaged manual's links had no target](bugs/tooling/packaged-manual-has-broken-links.md)
- [AddressSanitizer could not see a use after release in the pools](bugs/tooling/pools-hide-use-after-release.md)
- [`put` stored a truncated value after a read error](bugs/tooling/put-stores-truncated-input.md)
- [Planted bugs that few seeds catch](bugs/tooling/rarely-caught-planted-bugs.md)
- [The runbook's restart of a full cluster waited for its last node](bugs/tooling/restart-awaits-a-suspended-node.md)
- [A saved server option overrode a later flag](bugs/tooling/saved-option-overrides-flag.md)
- [The scripted nodes of a client test disagreed on their routes](bugs/tooling/scripted-nodes-disagreed-on-their-routes.md)
- [A failed start made its settings permanent](bugs/tooling/settings-that-a-failed-start-made-permanent.md)
- [The slow log's test raced with the first lease](bugs/tooling/slow-log-test-raced-with-first-lease.md)
- [The operator's tools reported health that they did not know of](bugs/tooling/tools-report-false-health.md)
- [`wait-healthy` and `top` trusted whatever answered at a node's address](bugs/tooling/tools-trust-any-answer.md)
- [`verify` never passed while a few rows were rewritten](bugs/tooling/verify-with-hot-rows.md)
