# Long simulator runs

Each run used the test preset on machines of 8 cores. Up to b54b902, 105,000 seeds took about a minute on 15 of them.

## Faults added for these runs

- Single peer messages are lost, duplicated or delayed by up to 3 s, by a wrapper around each node's peer network.
- etcd is emptied or rolled back, and an operator repeats `restore-metadata`, never with `--force`.
- A quarter of the seeds have the smallest index, and 3% overfill it.

The first two found nothing. The third found a deadlock; see [full-nodes.md](../../decisions/replication/full-nodes.md).

Two expectations changed. A single-fault run now lets its calls end before the final power loss of all nodes: one
seed had a put in flight then, and an unknown outcome is allowed after such a failure. The calls must still
succeed. And an overfilled run of at most three slots, which had been excluded, may need larger limits.

## Runs

None of these runs violated linearizability. The failures are described in [full-nodes.md](../../decisions/replication/full-nodes.md) and
[write-deduplication.md](../../decisions/replication/write-deduplication.md).

| Commit | Seeds | Failed |
|---|---|---|
| e1a302b, with the earlier faults | 1 to 105,000 | 26 |
| ee4ba55 | 1 to 210,000 | 3 |
| ca7cbcd | 300,001 to 600,000 | 1 |
| 12a2d06 | 1 to 300,000 | 0 |
| 0ceb273 | 1 to 300,000 | 0 |
| b54b902, on 3 machines | 1 to 102,000 | 0 |

## With follower reads, expiry and conditional writes

One machine now runs 40,000 seeds in about 5 minutes. 0f0a00b4 lacks only the fix of seed 757065.

| Commit | Seeds | Failed |
|---|---|---|
| 61de56f0 | 1 to 800,000 | 4 |
| 0f0a00b4 | 800,001 to 1,200,000 | 0 |
| 6f7c58fa | 1 to 500,000, and 700,001 to 800,000 | 0 |

None of the four failures was in the new features. A seed's schedule changes with the code, so each fix also has a
scripted test.

| Seed at 61de56f0 | Failure | Cause | Fix |
|---|---|---|---|
| 328281 | An acknowledged write was lost | [An activation that only etcd and one disk knew](../../decisions/control/metadata-recovery.md#a-lost-activation), both lost | 0f0a00b4 |
| 334903 | A slot stayed unwritable | The cleaner appended to a segment with a corrupt footer | ade7b838 |
| 757065 | A slot stayed unavailable | [Uncommitted puts reserved a pending leader's index](../../decisions/replication/full-nodes.md#what-the-wider-scenario-found) | 2315122e |
| 181194 | A slot stayed unavailable | [A lost registration that peers had met](../../decisions/control/metadata-recovery.md#a-lost-registration-that-peers-have-met) | 16328c52 |

In seed 334903 a conditional write and two grants were in flight when the slot stopped, so I first suspected those. The
leader's cleaner had stopped instead. Read errors had marked the open survivor segment as damaged, and the slots were
replaced by copies. Later passes moved the new records into that segment. It was then due to be freed without copying, and
the cleaner waited for ever for its live bytes to reach zero. Tombstones are not live bytes, so a segment that had received
only those would have been freed, and a deleted key could have returned after a restart; no seed showed that. The cleaner
now closes a damaged segment before each pass.

## The run at 0ceb273

| Seeds | Failed | Successful operations | Events | Simulated seconds |
|---|---|---|---|---|
| 300000 | 0 | 1011493764 | 22728879211 | 4074786 |

These probes never ran: `frontend.connection_evicted`, `frontend.read_forwarded`, `frontend.repeated_read_refused`,
`frontend.request_refused_for_memory`, `index.lookup_retried`, `recovery.index_overflow`.

| Probe | Count |
|---|---|
| `admission.index_lookup` | 56320009 |
| `admission.no_segment` | 375671 |
| `admission.throttled` | 10412606 |
| `cache.allocation_failed` | 55322 |
| `cache.memory_given_to_tables` | 353946 |
| `cache.memory_taken_from_tables` | 5367883 |
| `cache.sweep_started` | 136616 |
| `cleaner.copy_record_relocated` | 588793 |
| `cleaner.damaged_segment_freed` | 26340 |
| `cleaner.release_delayed` | 1575199 |
| `cleaner.tombstone_budget_exceeded` | 58143 |
| `cleaner.tombstone_dropped` | 510516 |
| `cleaner.tombstone_kept` | 4590995 |
| `cleaner.victim_not_read` | 22482445 |
| `client.item_rerouted` | 6702989 |
| `client.redirected` | 4135808 |
| `client.request_id_rejected` | 242790 |
| `client.silent_connection_closed` | 325599 |
| `client.write_retried_after_unknown_outcome` | 3072862 |
| `control.commit_conflict` | 515109 |
| `control.commit_outcome_unknown` | 271992 |
| `control.controller_handover` | 45116 |
| `control.controller_takeover` | 310256 |
| `control.forked_map_refused` | 38864 |
| `control.forked_maps_merged` | 3637 |
| `control.incarnation_superseded` | 121957 |
| `control.metadata_restored` | 50319 |
| `control.node_marked_down` | 614614 |
| `control.node_rejoined` | 190366 |
| `control.own_stall_detected` | 747514 |
| `control.repair` | 1625742 |
| `control.report_relayed` | 601923 |
| `control.snapshot_read` | 1218952 |
| `control.stale_report` | 279378 |
| `control.store_fenced` | 273386 |
| `control.substitute_voter` | 3931924 |
| `fault.black_hole` | 174412 |
| `fault.clock_drift` | 180193 |
| `fault.connection_reset` | 180325 |
| `fault.corrupt_disk` | 173132 |
| `fault.crash` | 182041 |
| `fault.crash_during_disk_operation` | 171481 |
| `fault.crash_of_all_nodes` | 173644 |
| `fault.disk_errors` | 174105 |
| `fault.drain` | 181824 |
| `fault.duplicate_node` | 174842 |
| `fault.empty_disk` | 171503 |
| `fault.etcd_data_loss` | 171745 |
| `fault.etcd_outage` | 181526 |
| `fault.full_file_system` | 171288 |
| `fault.isolation` | 181731 |
| `fault.lossy_etcd` | 172106 |
| `fault.lossy_network` | 172165 |
| `fault.message_faults` | 172270 |
| `fault.move_slots` | 181488 |
| `fault.network_split` | 173733 |
| `fault.old_disk` | 172651 |
| `fault.one_way_partition` | 174680 |
| `fault.pause` | 181654 |
| `fault.pause_of_one_loop` | 181988 |
| `fault.power_loss` | 181116 |
| `fault.rebalance` | 180461 |
| `fault.shutdown` | 182201 |
| `fault.slow_disk` | 172641 |
| `fault.stalled_disk` | 173760 |
| `fault.wall_clock_jump` | 179128 |
| `frontend.budget_exhausted` | 321 |
| `frontend.connection_moved` | 24 |
| `frontend.corrupt_record` | 120773 |
| `frontend.hold_limit_reached` | 53979334 |
| `frontend.overdraft_taken` | 3334 |
| `index.insert_waits_for_cache` | 20431 |
| `index.leaf_merged` | 1374696 |
| `io_scheduler.background_paced` | 5224 |
| `message.delayed` | 5612491 |
| `message.duplicated` | 5302133 |
| `message.lost` | 4598419 |
| `operator.limits_raised` | 2 |
| `peer.older_incarnation_closed` | 1384932 |
| `peer.second_connection_established` | 8394550 |
| `peer.silent_connection_closed` | 1287380 |
| `reader.report_dropped` | 1224283 |
| `reader.waits_for_buffer` | 13212580 |
| `recovery.carry_void` | 1330 |
| `recovery.damage` | 41196 |
| `recovery.entry_superseded` | 286947 |
| `recovery.manifest_copy_invalid` | 19682 |
| `recovery.torn_tail` | 2642 |
| `recovery.uncommitted_entry` | 3299617 |
| `replication.activated` | 9229071 |
| `replication.appended_write_superseded` | 77728 |
| `replication.cache_fill_ignored` | 8413 |
| `replication.cache_filled` | 854107 |
| `replication.catch_up_from_retained_log` | 16465020 |
| `replication.cold_start_seal` | 12385955 |
| `replication.copy_forwarded_entry` | 2328843 |
| `replication.copy_installed` | 991682 |
| `replication.copy_outrun` | 591 |
| `replication.copy_started` | 1111801 |
| `replication.copy_timed_out` | 6862 |
| `replication.copy_unnecessary` | 163 |
| `replication.duplicate_of_committed` | 376625 |
| `replication.duplicate_of_uncommitted` | 438149 |
| `replication.fetch_from_retained_log` | 197152 |
| `replication.fetch_started` | 150512 |
| `replication.follower_busy` | 39401498 |
| `replication.follower_refused` | 51391 |
| `replication.full_voter_blocks_activation` | 1268 |
| `replication.incoming_copy_aborted` | 41203 |
| `replication.leader_lagging` | 46798 |
| `replication.learner_dropped_for_space` | 6677 |
| `replication.lease_wait` | 16204319 |
| `replication.link_full` | 5997 |
| `replication.message_awaits_map` | 1611894 |
| `replication.message_fenced` | 4522303 |
| `replication.pending_voter_beyond_capacity` | 187934 |
| `replication.reading_under_passed_lease` | 882105 |
| `replication.replica_dropped` | 536751 |
| `replication.request_id_rejected` | 270725 |
| `replication.seal_repeated` | 10058 |
| `replication.suffix_replaced` | 57323 |
| `replication.third_voter_evicted` | 203 |
| `replication.write_held_for_congestion` | 318949252 |
| `storage.carry_overtaken` | 77098 |
| `storage.entry_carried` | 1561279 |
| `storage.footer_damage` | 37467 |
| `storage.fragment` | 365783 |
| `storage.out_of_space` | 213026 |
| `storage.record_damage` | 9578 |
| `storage.scan_damage` | 2097 |

## With the 4 s rule on every fault of one machine

Neither run violated linearizability or crashed.

| Commit | Seeds | Failed |
|---|---|---|
| d498622 | 700,000 to 799,999 | 1, a scan under read errors; see [record-repair.md](../../decisions/replication/record-repair.md) |
| 5f6d452 | 1,000,000 to 1,099,999 | 4 |

They were classified from their logs. The next section has the fixes.

| Seed | Failure |
|---|---|
| 1030374 | With the smallest index, a put beside a hot slot took over 4 s. |
| 1085981 | A node whose disk failed reads was promoted again, and the activation took over 4 s. |
| 1093072 | A node that trailed a hot slot was suspended for 14 s, so the slot did not regain its third voter within 20 s. |
| 1099233 | After a black hole, a put to a hot slot had an unknown outcome. Its request ID had probably been forgotten. |

Of 5,000 seeds that were forced to overfill the disks, one left a slot unreadable. In an earlier such seed, both followers needed a copy that
did not fit beside their old contents, and there was no spare node. In one of 14,000 seeds that were forced to apply the 4 s rule, a
lossy leader of a hot slot was suspended too late.

## With message faults and duplicate IDs under the 4 s rule

A machine of 8 cores now runs only about 60 seeds per second, so a failure of one seed in 100,000 takes half an hour to find.
The profile is flat except for the event heap. Three heaps by delay, and two smaller changes, cut 100 seeds from 13.3 to 10.5 s of CPU
time (one run each, on a loaded machine, with slightly different schedules). `--scenario` and `--fault` gained far more: most
failures were in the 2.5% of the seeds that have a hot slot, or needed one particular fault.

Warm caches had hidden corruption. 1,500 seeds had 68 reads of a corrupt record; 270 seeds of the new scenario with cold data have 4,002.

The fixes are in [suspension.md](../../decisions/control/suspension.md), [full-nodes.md](../../decisions/replication/full-nodes.md), [space-reservation.md](../../decisions/replication/space-reservation.md) and
[metadata-recovery.md](../../decisions/control/metadata-recovery.md). Three failures were in the harness:

| Failure | Change |
|---|---|
| Beside a hot slot, a tiny node remembered request IDs for 0.5 s, so retries had unknown outcomes. | Under the 4 s rule, such nodes get a table of 1 MiB. A real node of 512 MiB has the same limit above about 130,000 writes per second. |
| etcd filled up in the millisecond after old corruption was found, which made two faults at once. | No single fault starts while a configuration is pending. |
| One batch of 8,000 keys took over 4 s on the slowest disks. It looked like a hang, because the node goes on reading for a frame whose client has given up. | That scenario uses batches of 500 keys. |

These runs used clang at `-O1`. None violated linearizability or crashed.

| Commit | Seeds | Failed |
|---|---|---|
| d21a7e1 | 12,000,000 to 12,029,999 | 0 |
| d21a7e1 | The 7,881 of 1,600,000 with a hot slot and unequal nodes | 1 |
| de4b999 | The 30,656 of 160,000 with the 4 s rule or overfilled disks | 0 |
| 55319ff | 14,000,000 to 14,099,999 | 0 |

Two kinds of failure are open.

- A partition whose limit admits one entry per round trip already queues writes for a second or more. A mildly slow disk or
  lossy link, which causes no suspension, then makes that over 4 s. It failed 5 seeds of all these searches.
- A follower that message loss had left behind became the second voter when the leader crashed, and its replay took over 3 s. That happened once.
