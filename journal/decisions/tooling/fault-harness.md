# The real-process fault harness

## Problem

The simulator cannot show that io_uring, TCP, etcd and the programs around the nodes keep the
promises. That needs real processes, observed only through clients.

## Partitions

| Option | Result |
|---|---|
| One namespace and address per node | Not built. It needs a second launcher beside `slotkv local`, and secrets. |
| A TCP proxy per link | Not built. It acknowledges packets, so it cannot imitate silence. |
| **One namespace, a group ID per node, connection marks** | Chosen. nftables identifies both ends of a loopback connection, and the launcher is unchanged. |

## No assertions about speed in the short tests

A fault is undone only after a client has read and written across all slots. A cluster that does not
fail over therefore times out, however slow the machine is. Only the long run and the benchmark
have limits in seconds. The recorded native clients are open loop: a blocking client would wait at
the first unavailable slot and miss the others.

## Does it detect anything?

The first version passed at once, which proves nothing. I built the programs with one planted bug
active at a time.

| Planted bug | First version | Cause | Now caught by |
|---|---|---|---|
| `acknowledge_at_one_replica` | Caught: 314 keys with violations | | `test_partitions` |
| `copy_misses_concurrent_writes` | Caught by the main job | | `test_membership_changes` |
| `skip_lease_check` | **Missed** | A leader cut off from its peers learned of its successor from etcd; one cut off from everything had no readers. | A partition from peers and etcd that clients can cross |
| `retry_without_deduplication` | **Missed** | A kill loses few replies. | `test_resend.py` |

My first guess for the last bug was to drop each node's replies for a second under load. That missed
it too. Probably a duplicate on a hot key is overwritten by the queued writes behind it before any read,
and a cold key has no second write in between. The scripted test catches it. The random fault stays,
since it exercises resends.

## A wrong test

The first `force-recover` test expected all 16,384 slots to stop after two of three disks were
emptied. It passed by a race and failed under ASan: the 5,461 slots that the survivor led recover by
themselves, safely, since a leader holds every committed entry. The test now expects exactly the other
slots to stop, and checks a key of each leader.

## Long runs

`long_run.py` with 5 nodes and 3 etcd members, each run on its own 8-vCPU machine, beside the main job at
150 k lookups/s. No history had a violation or an undecided key, the main job had no error or wrong answer,
and `verify` found the replicas equal each time.

| Commit | Read mode | Seed | Minutes | Faults | Recorded operations | Slowest request during a single fault |
|---|---|---|---|---|---|---|
| db21771 | lease | 1 | 30 | 314 | 4,204,247 | 2.18 s, inbound partition |
| db21771 | lease | 2 | 30 | 307 | 4,094,505 | 1.88 s, lost replies |
| db21771 | confirm | 3 | 30 | 308 | 4,009,829 | 2.07 s, target of a migration killed |
| b54b902 | lease | 4 | 18 | 191 | 2,526,491 | 1.85 s, cut off |
| b54b902 | confirm | 5 | 18 | 186 | 2,474,968 | 2.22 s, empty disk |

Outliers of 1.4 to 1.8 s also occurred with faults whose median is a few milliseconds, such as moving slots or
killing one etcd member. Three further runs of 7 minutes, two of them with release 0.1.0, had six such outliers
of 1.68 to 1.86 s. Each was in the fault that followed `lose_replies`, whose own delay was 1.8 s, and a probe beside
the runs saw no disk or scheduling stall above 0.3 s. After a second without replies TCP has backed off, so the
last node's requests end during the next fault, and the summary went by the end time. It now charges a request
that began over 0.1 s earlier to the fault in which it began.

An independent check ran both versions on 12,768 combinations of start time, end time and outages. The 5 s limit, the
failover limits and the assertion on errors gave the same result in all. The 50 ms limit of a move did not: it selects one
phase by name, so a request that began over 0.1 s before the move and ended during it had escaped. That limit now covers
every request that overlaps the move, which includes the requests of both earlier versions.

A fourth run got stuck. The scrub found a damaged segment 11.7 s after `corrupt_running_disk`, with a period of 5 s,
and `kill_two_nodes_in_turn` had begun. With one replica damaged and one emptied, two slots stayed reconfiguring, and
`force-recover` did not list them. That is outside the assumptions; [corrupt-last-replica.md](../replication/corrupt-last-replica.md)
has the cause and the recovery.

At b54b902, `test_event_loop_stalls_during_cleaning` misses its limit of 1%: 0.8 to 2.1% of a core's tasks took
over 50 us, and the longest 6.1 ms. That includes preemption, since the servers were not pinned.
At 61de56f0 it misses too, with up to 2.6% and 10.7 ms.

## Long runs with follower reads, expiry and conditional writes

Each run had its own 8-vCPU machine. No completed history had a violation or an undecided key.

| Commit | Test | Runs | Faults | Recorded operations | Result |
|---|---|---|---|---|---|
| 61de56f0 | `long_run.py`, 10 minutes | 4 lease, 2 confirm | 552 | 10,978,778 | Passed; slowest request 1.82 to 1.91 s |
| 61de56f0 | `client_long_run.py`, 2 or 3 rounds | 13 lease, 1 confirm | | | 2 failed, with seeds 17 and 114 |
| 61de56f0 | `rolling_upgrade.py` | 2 | | | Passed |
| 6f7c58fa | `long_run.py`, 8 minutes | 4 lease, 2 confirm | 462 | 8,866,274 | Passed; slowest request 1.80 to 1.94 s |
| 6f7c58fa | `client_long_run.py`, 2 rounds | 3 lease, 1 confirm | | 12,816,844 | Passed |
| 6f7c58fa | `rolling_upgrade.py` | 3 | | | Passed |
| 6f7c58fa | `test_faults.py`; `failover_benchmark.py` without the stalls | 1 each | | | Passed |

In both failures every slot served, but a restarted node had not caught up after 120 s; see
[migration.md](../replication/migration.md#a-learner-that-falls-behind-its-own-catch-up). Seed 17 passed two repetitions on the same programs.

The slowest request of eleven of the twelve `long_run.py` runs was in `lose_replies`. In the other, at 61de56f0, it took
1.91 s while a node was cut off from etcd, and no `lose_replies` had preceded. That delay is not explained.

With a `--port-range` of 1,000 ports, tests that followed another on the same machine often found no 100 consecutive free
ports, and did not start. Those of 6f7c58fa were run again.

## The fault tests of 0.4.0

`make test` runs each fault once. The longer runs use the release build:

```sh
make build
PYTEST="/usr/bin/python3 -m pytest --bin-directory build/release/bin -s"
$PYTEST tests/fault/long_run.py -k client_clock --duration-seconds 1800 --random-seed 1  # Or lease, confirm
$PYTEST tests/fault/client_long_run.py --round-count 3    # Needs -DSLOTKV_BUILD_PYTHON=ON
$PYTEST tests/fault/failover_benchmark.py    # Failover, saturation and migration
```

Partitions need root, `iproute2` and `nftables`; without them, the tests that partition are skipped.
The processes then run in a new network namespace, so the machine's own firewall does not change.
The seed selects the faults and their victims, but not the processes' timing. After a failure, the
nodes' logs and the history remain in pytest's `--basetemp`.

| Part | What it does |
|---|---|
| Cluster | 4 or 5 nodes and 3 etcd members. Disks of 128 MiB keep the cleaner running, and the scrub period is 5 s. |
| Faults | `tests/fault/faults.py`: kills, pauses, restarts, two-way and one-way partitions, old, empty, truncated and corrupt disks, migrations and etcd failures. The cluster is healthy before each. |
| `slotkv-bench` | Runs the main job with deletes, verifies each answer, and finally reads every row. |
| `slotkv-record` | Records gets, puts and deletes of 2,048 keys, half of them on 8 hot keys. It runs open-loop native clients, RESP clients that refresh their map, and RESP clients that never do. One native client reads all slots from followers, and eight RESP clients stay at a follower after `READONLY`. Four more clients send conditional writes and expiry times to 64 other keys. |
| `slotkv-check` | Checks the history of each key for linearizability. An undecided key fails the test. |
| `test_client_faults.py` | Has its own load: the Python client in each read mode and with asyncio, redis-py after `READONLY`, table drops, and `import`, `export` and `dump`. A scan, export or dump enters the history as a get of every key. |
| Availability | A native operation may fail only while several machines are down. Its latency is the time for which its slot was unavailable. |
| `slotkv cluster verify` | Must find the replicas equal at the end. |

A killed process loses no completed write, so these tests leave power loss, clock drift and slow disks to
the simulator. Scaling has pauses and kills on up to 200 separate machines.
