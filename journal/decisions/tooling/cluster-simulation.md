# The whole-cluster simulator, and what it found

## Design

Each seed enables a random 10%, 25% or 60% of 28 fault types, and draws its own cluster and workload.
With every fault in every run, the cluster would seldom be up long enough to clean, copy or migrate.
A seed costs about 45 ms of CPU time for 14 simulated seconds and 3,200 successful operations (1,500
seeds in 68 s of user time, on a shared machine).

The harness must keep the assumption of one bad disk per slot without knowing the system's insides. It
picks another victim only after the previous one's new process reports a healthy cluster, which
requires it to have caught up. Corruption and I/O errors can stay undetected, so their victim remains
the only one for the rest of the run.

Three early failures were errors in the harness's expectations: a put refused while the file system
was full, an exit when a sector was corrupted between two reads of one recovery, and an unknown outcome
for a retry stamped 4 hours ahead of the new leader's clock. Each is now allowed only in runs with that
fault.

## Findings

No run violated linearizability. Every real failure was a loss of liveness, and all appeared in the 5%
of seeds whose workload exceeds the disks. The counts below are with that workload forced on.

| Step | Failed seeds |
|---|---|
| Report a voter whose full disk blocks an activation | 27 of 1,000 |
| Also subtract the cleaner's maximum padding from the capacity | 28 of 1,000 |
| Also let one of two pending voters exceed the capacity; only three equal nodes | 10 of 1,000 |
| Also drop a learner's old contents if its copy does not fit; keep a damaged voter from being promoted before its copy; always 12 slots | 0 of 2,000 |
| The same without the padding change | 55 of 2,000 |
| The same with the mean padding in place of the maximum (chosen) | 3 of 2,000 |

I first took the padding for the whole cause, because followers refused entries at 176 to 184 KB of
live data with a capacity of 190 KB. By itself the change gained nothing: the refusals moved to the new
limit. It is needed together with the other changes. The maximum lowered an 8 MiB partition's usable
space to 81%, below the 85% that the storage tests require, so the mean is used.

A later seed showed a controller bug: an activation erased the report that a voter was damaged, so
leadership returned to that voter and left it again about every 70 ms. Each new epoch aborted the
copies to the third node. Damage reports now outlast activations.

Dropping a learner's contents departs from the first plan, which keeps a replica until its copy is
installed. That rule protects seals, which ask only the nodes of a configuration, and a node that a
configuration names still keeps its contents. The cost is one source fewer for a forced recovery.

Two of the steps above narrowed the scenario, and 6 of the first 22,000 seeds still failed.
[full-nodes.md](../replication/full-nodes.md) describes the fixes that let the scenario be widened again, and
[simulation-runs.md](../../measurements/cluster/simulation-runs.md) the later faults and the long runs.

## Planted bugs

Of 24 planted bugs, 17 failed a seed within the first 600, and 15 of those are tests. The other two,
`skip_survivor_sync` and `reuse_segment_before_manifest`, showed only as a loss of availability. Not
caught in 600 seeds: `commit_in_pending_epoch`, `copy_omits_request_ids`, `count_learner_support`,
`forget_support_on_restart`, `support_before_map_applied`, `fill_cache_from_reused_segment` and
`skip_version_check`, which needs real threads. Of the first five, 4,000 further seeds caught only
`support_before_map_applied`.

## A planted bug that became rare

Since an entry that no follower accepts is discarded, and a node that cannot replicate is suspended, the cluster mostly heals
`follower_limit_ignores_entry_size` by itself. At `4caf712` the first seed that catches it is 9,307 of the test's 10,000; before those fixes
seed 622 did. None of the 630 seeds with large entries among them catches it, so selecting that scenario does not help. Seeds 3,001 to
12,000 pass without the planted bug.

Running those scenarios without any fault did not catch it either, but the probes showed why: with the bug, leaders resigned 92 times in 95
seeds because both followers refused an entry, and without it never. The resignation ends the deadlock, so no check of liveness can see it.
`--fault none` now fails a run in which that happens although the nodes have space. It catches the bug in 9 of 65 seeds with large entries,
and 867 seeds with large entries or unequal nodes pass without the bug. Two other rare bugs got a directed fault as well:
`keep_impaired_voter` fails 6 of 92 seeds with `full_file_system`, and `scan_hides_expired_key` 1 of 217 with `wall_clock_jump`.

## Faults that the simulator lacked

Independent model testers had lost data on real processes with three faults that no seed could draw.

| Fault | What it does | Result |
|---|---|---|
| `lost_writes` | 1%, 10% or all of one disk's writes succeed and change nothing. The node then restarts in half of the cases. | 400 seeds with only this fault pass. |
| `non_atomic_copy` | A node restarts on files whose consecutive parts are from up to 11 successive snapshots. | The same |
| `forced_recovery` | All nodes lose power, perhaps during a move. One stays down for 5 to 20 s, while an operator repeats `force-recover`. | The same; 467 commands recovered slots. |

`forced_recovery` loses only one node, because the checker cannot excuse the writes that two lost voters may take with them. The node's
return during the recovery is covered, and the loss of two voters only by the tests on real processes.

Among random faults, 2 of 1,500 seeds failed at first, by an error of the harness. The copy spanned a wipe of the disk, and the node
rightly refused a `storage.layout` and an `identity.json` of two directories. I noticed it because one seed "caught" five unrelated planted
bugs. A planted-bug test passed on any failure. It now runs the failed seed again without the bug, and that must pass.
