# The tests that 0.4.0 loosened or deleted

An independent model reviewer read the diffs of 0.4.0, and listed the changes that loosened or deleted a test, and the checks that could not fail. Model developers who had not made those changes then judged each. "Checked" means that an independent model tester also read the result.

## Loosened

| Test | Outcome |
|---|---|
| `test_equal_writes.py` retried until a round passed | Restored: one round without a retry. Checked. |
| The stream checker accepted any duplicate put after any repair | Restored: only at the slot and sequence of a repair. Checked. |
| A consumer's backlog had no total limit | Restored: 30 s and 3 s per MiB of a partition. Checked. |
| `MapConfirmationTest` skipped histories that roll back | It excuses only the documented assumption, at most once in 20,000 histories. Checked. It now also draws a rack with half of the nodes, and a new cluster, and found no rollback in either. |
| `test_differential.py` avoided the resend guard | Restored: 1,000 commands from the first address follow the crash. Checked. |
| The resend trial cut its link earlier with a small guard | Restored. Checked. |
| The resend trial's global counter of probes | Unchanged: the trial has no other writer, so the counter's growth is that attempt's. |
| `test_python_multi_table.py` | The count is exact without hedging, and bounded by the hedge budget with it. The 60 repetitions stay, since a late witness repeats a get by design. |
| The harness awaited the slots instead of asserting them | Restored. |
| `test_catalog.py` bounded the map only before a rejoin | Restored, with a constant bound. Checked. |
| `test_node_sizes.py` allowed 68 MiB | Restored before the release. |
| `frozen_clock_test.cc` expected `kNotFound` | The old test was wrong: its key is never written, and a refusal has another status. |
| `data_nodes_test.cc`, `etcd_rollback_test.cc` | 3 s again. Checked. |
| `slot_order_test.cc` waits 200 ms | Restored to the 100 ms of the test that it replaced. The wait only prepares a measurement; the waits of 1 and 10 ms belonged to deleted tests. |
| The replication's `follower_read_test.cc` | Unchanged: the short waits tested messages that no longer exist. |
| The client's `follower_read_test.cc` | Unchanged: "no request for 100 ms" contradicts hedging. `SlowLeaderThatSendsOtherRepliesIsNotReportedAsSilent` keeps its point. |
| Sanitizer failures after a suspension; two excluded seeds | Both restored before the release. |
| The soak abandoned slow dumps | Such a dump fails it again. It did, and [passes](soak-of-an-hour.md) since a fix. |
| The recorder allows 500 ms of late expiry | It allows the documented 150 ms, and only for a key whose lifetime overlaps a fault. That passed 21 of 21 runs beside load. |

## Deleted

| Test | Outcome |
|---|---|
| A failover by half of the nodes | It is [unsafe for two equal halves](../../decisions/control/map-confirmation.md). `bug_half_of_the_nodes_fail` is a strict expected failure. |
| A failover from an unreachable client port | Back as an expected failure. |
| 10,000 seeds for `refuse_forwarded_write_in_doubt` | Unchanged: the unit test catches it in every run. |
| Expiry after a pause of all replicas | `test_write_during_a_pause_of_most_replicas_lives_its_time` covers it, and passes. |
| A wrong clock during an upgrade | Added as `test_wrong_clock_at_upgrade.py`. |
| The order of redirects, and refused scans | Back as strict expected failures. |

## Could not fail

| Check | Outcome |
|---|---|
| Pools hid a use after release | They poison it. |
| No fault test ran under ThreadSanitizer | `test_shared_client.py` restarts nodes under both sanitizers. |
| Expected failures were not strict | They are by default. Those that depend on timing say so. |
| Missing prerequisites skipped in CI | They fail. A script that depends on timing still skips if it misses its trigger. |
| Two disabled tests | Both run. |
| The depth limit missed a second parser | [Fixed](../../bugs/security/nested-json-crashes-node.md). |

## Verdicts on the tests of the fixes

Testers found these replacements weaker than what they replaced, and they still are:

| Test | What it lacks |
|---|---|
| The first get after a crash | No test times a get on real processes, or covers separate boot IDs. |
| The returning voter | Its tests check the rules, and measure no outage. |
| Dumps, rebuilds and moves under load | Unit tests check the mechanisms. The timed scripts in `tests/reproductions` are not part of CI. |
| Index limits | No test restarts and then replaces a node. |
| `test_slow_pipelines.py` | Unlike the three scripts that it replaced, it has no real redis-py, proxy or unread replies. |
| The cursor of a moved slot | The old leader's cursor must now return all keys instead of failing. |
| The planted bug `count_pause_before_stamp` | It also disables the new wait for the clock, so the simulator no longer shows that it catches the original alone. |
| `ClockVerifierTest` | Its nodes now have racks. Only two new tests cover a cluster without them. |
| `LeaderlessWindowEndsDuringAPause` | It was inverted with its rule. No test covers the responder's check of the window. |
| `pipeline_order.js` | valkey-glide scans through a second client, since one client [hung](../../bugs/frontend/glide-deadlocks-in-a-scan.md) in 4 of 16 runs. I read the change too: it checks the same order and completeness. |
| `test_table_of_another_cluster_with_an_equal_id_is_another_table` | Its old table now comes from the same dump. |
| `test_move_fails_if_the_receiver_dies_and_keeps_its_votes` | It no longer covers an address that another node has taken. |

Three tests pin a deliberately changed behavior: a rebuild's share of the disk, how long a matched pipeline lasts, and which racks may fail. A tester found the 0.4.0 fixture's new tolerance too loose; it now allows only later expiry times, except for the rounding of 1 s in rewritten keys, which another tester noted.

## Changed after a failure

An independent model reviewer read each change, and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `test_writes_during_a_pause_of_the_leader_delay_no_other_key` | Its variant with five nodes was removed (c6e83a3f), because of [an older stall](../../bugs/clocks/probe-seems-to-precede-a-pause.md). | Weaker, and undone. The stall is fixed, and the variant passes. |
| The same | etcd stays paused during its check (2157894f). | Weaker, and undone. etcd resumes before the check again, which showed [a bug](../../bugs/clocks/resumed-node-finds-no-primary.md). |
| The idle pool's test in `test_slow_pipelines.py` | Its deletes precede the loss of the connection. After it, a false match of the filter refused one in 2 of 7 runs. | As strict; another test expects that failure. |
| `test_scans_of_one_node_after_another_miss_no_moved_slot` | It kills the old leader, and awaits the failover. | As strict |
| `test_redis_py_recovers_from_a_redirect_to_a_dead_node` | Its set-up sends a write instead of a get, which the followers now answer. | As strict |
| `ContributorsInABackupOfAnEarlierFenceDoNotCount` | It expects one more refusal first. | As strict. The product now trusts a backup that is [restored during the command](../../bugs/control/etcd-timeouts-block-a-restore.md). |

The reviewer also confirmed the two restorations above, of 100 and 150 ms. It found that the guarantees now allow a slot to stop after the loss of both followers. That weakens a promise of availability for a right answer, and is a known issue whose test expects the behavior.

## Changed with the last fixes

Another independent model reviewer read every change of an existing test from 5add92b8 to f7ea6a65, and ran nothing. It confirmed that the paused leader's test is again what it was.

| Test | Change | Verdict |
|---|---|---|
| `NumbersTheRacksThatHaveAName` | Deleted with its field | Weaker, since no other test rejected trailing bytes after the followers. Repaired. |
| Two expected failures of late expiry, and the scripts of the large `MSET` and the stale handle | They accepted unrelated errors. | Repaired. The `MSET` still counts an immediate `UNAVAILABLE` as its bug. |
| `OnlyADelayedWriteCanHaveBeenOvertaken` | It expects a probe instead of a refusal. | Deliberate. That change [revived keys](../../bugs/frontend/slowness-refuses-equal-writes.md) behind a proxy, and only a unit test covers the repair. |
| `test_condition_behind_unread_replies_is_refused_if_its_key_expires` | `NX` on an absent key succeeds, and `XX` on an expiring one is refused. | Deliberate |
| Four cases of `ClockVerifierTest`, and `PauseAfterArrivalTest` | Each key needs its own witness, and a stopped wall clock counts. | Deliberate, and safer |
| `test_freeze_ends_if_a_node_fails_after_etcd`, `FollowerReadWithoutAClockAwaitsALaterRenewal`, `OtherRespClientsNeedNotAwaitThePipeline` | Their set-up had a race. | As strict |
| `bug_larger_disk_overflows_index` | An integration test lowers `memory` instead of filling the index. | As strict on the cause |
| `ClientFanoutTest`, the scan of moved slots, and the handle of a discarded history | More assertions and variants | Stricter |

The new `test_time_to_live_counts_a_pause_of_two_of_three_replicas` allows 5 s of lateness after a pause of 6 s; only `PeerClocksTest` has the exact value. A script that depends on timing is skipped after any exception, so a crashed node would not fail it.

A third reviewer read the changes from f7ea6a65 to a15c9b7c, and found no existing test weakened. `ForcedMapMayConfirmAFork` changed deliberately, since the exemption that it had checked was the bug. The test that replaced the script of a discarded history with a restore requires the refusal, but checks one key instead of 100, and omits the final `restore-metadata`. A comment in `metadata_client.cc` still says that a complete quorum discards the maps of forced nodes; it may be outdated.
