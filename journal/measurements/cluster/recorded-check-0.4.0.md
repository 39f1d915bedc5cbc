# A recorded check of release 0.4.0

Its author, a model, wrote none of the product's code. No run found a wrong answer, a lost write or a crash. One found
[increments that barely advance](#finds), which is open, and which made the soak fail.

All runs used release builds on one 32-vCPU virtual machine, whose load average was 50 to 490, from these runs and other work. The latencies are therefore
no measurement of the product. The soaks and upgrades used the disk, and the other recorded runs tmpfs.

```sh
PYTEST="/usr/bin/python3 -m pytest --bin-directory build/release/bin -s"
$PYTEST tests/fault/soak.py -k all_faults --duration-seconds 200
$PYTEST tests/fault/soak.py -k level --duration-seconds 3660
$PYTEST tests/fault/fleet_run.py --client-count 1000
```

## Runs

| Commit | Nodes | Trainers | Operations of `slotkv-record` | Of stock clients | Steps of 16 rows | Backups restored under faults | Dumps abandoned after 60 s | Test |
|---|---|---|---|---|---|---|---|---|
| 2ba0c9c, soak of 61 min | 4 | 16 | 2,389,550 | 1,707,723 | 445,490 | 3 | | Failed: an increment took over 20 min |
| 8eb501c, scrub period of 5 s | 3 | 16 | 172,257 | 74,755 | 13,547 | 0 | 3 | Failed: no dump ended under load |
| The same | 5 | 400 | 234,608 | 124,551 | 26,430 | 0 | 4 | The same |
| 8eb501c | 3 | 16 | 182,639 | 79,883 | 16,255 | 6 | 1 | Passed |
| 8eb501c | 24 | 16 | 244,001 | 136,411 | 25,231 | 33 | 0 | Passed |
| 8313c24, TLS | 4 | 16 | 253,121 | 151,479 | 30,461 | 13 | 2 | Failed in its last step: the harness used TLS for a plaintext cluster |
| 20b929d3 | 3 | 16 | 142,392 | 24,825 | 4,855 | 3 | 2 | Passed |
| 20b929d3 | 5 | 400 | 226,917 | 72,433 | 12,041 | 2 | 2 | Passed |
| 20b929d3 | 24 | 16 | 161,997 | 53,927 | 6,210 | 9 | 1 | Passed |
| 20b929d3, TLS | 4 | 16 | Unchecked | Unchecked | 1,428 | 1 | 1 | Failed: a node closed the harness's connection before its `AUTH`. The limit of 5 s, at a load average of about 400, is the likely cause. |

Four earlier runs were stopped, because their first dump did not finish. The test then got a lighter main job, the default scrub period, and a
timeout after which it abandons and counts a dump. So a pass says that each finished dump was right, and not that dumps finish.

## Promises

| Promise | Result | Evidence |
|---|---|---|
| An acknowledged write survives | Held | Every row of the main job was right at the end of each run, and the replicas were equal. The faults include old, empty, truncated and corrupt disks, and kills of all nodes. |
| Each key is linearizable, also for hedged, follower and forwarded reads | Held | No key had a violation or was undecided. |
| Deletes and expiry are final; conditions are atomic | Held | The same histories. The recorder allows 500 ms of late expiry. |
| One owner accepts writes | Held | Clients that never refresh their map shared keys with the others through partitions and moves. |
| A single failure costs a native client a few seconds, and no error | Held, but see finds 3 and 4 | The slowest recorded operation took 3.8 s. After a kill of all nodes it took 9.4 s. |
| A stock client's resend applies at most once | Held | redis-py 4.3 and 7, and ioredis 5 and 6, as cluster and standalone clients on shared keys |
| A row update applies exactly once | Held | Each trainer owns one column, so each read and the final tables show its count of `add_rows` and Adagrad steps. None had an unknown outcome. |
| A publication is atomic, and a replaced version never changes | Held | Over 1,000 publications of two tables, and 100,000 reads of both |
| A dump, an increment and a stream's cut are one point in time | Held | The restored tables equal a prefix of each writer's log, and all prefixes share one instant within the command. Dumps had 1 to 3 parts, and chains up to 5 increments. |
| A named credential reaches nothing else | Held | 821 forbidden RESP and native calls of three credentials were refused, as were the bulk and cluster commands. The contents were unchanged. |
| Earlier data and dumps open whole | Held | Four nodes of b54b902, b89ee76 and dfcd1bf each were killed under writes after cleaning, and upgraded. The dumps of the last two were restored; b54b902 has no `dump`. |
| Programs for dfcd1bf work | Held at 8313c24, for Python | 85 of its 103 Python tests pass, its examples among them. 14 others read the keys `slotkv:tables:*` and one expects an error for a request without IDs, which the changelog both names. Three use private fields or source files. |

`test_step_log.py` shows that the check of cuts rejects lost, duplicated, reordered and resurrected writes, and a cut that is no instant.
This check planted no new anomaly for `slotkv-check`, for `slotkv-bench`, or for the bounds on the trainers' reads.

## Soak

Four nodes of 128 MiB held twice that in rows. They served 108.9 M verified lookups and 7.4 M updates through 136 faults. Node 0 was never restarted.
Backups ran only in the first 24 minutes, since their worker stopped at the slow increment.

| Median of each sixth | 1 | 2 | 3 | 4 | 5 | 6 | Maximum |
|---|---|---|---|---|---|---|---|
| Node 0, resident MiB | 103 | 103 | 104 | 104 | 104 | 103 | 105 |
| Node 0, descriptors | 88 | 101 | 107 | 104 | 106 | 108 | 114 |
| Node 0, disk MiB of 640 | 637 | 637 | 637 | 637 | 637 | 637 | 637 |
| Lookup p99 of a second, ms | 407 | 76 | 32 | 39 | 37 | 42 | 68,133 |
| Update p99 of a second, ms | 246 | 97 | 56 | 72 | 65 | 76 | 2,383 |

A second soak, at 20b929d3 on the overloaded machine, **failed** after 22 minutes: the cluster had not settled 120 s after the fault `empty_disk`.
Its slots were: 34 awaiting leader transfer, 6,923 degraded, 8,488 healthy, 7,862 migrating, 973 reconfiguring. The cause was not established, and its histories were not checked. Memory, descriptors and disk use stayed level, and
all four full dumps were abandoned after 300 s.

## 200 nodes

At f637f6f, 200 nodes and 1,000 Python clients shared 12 processors, with 448,000 sockets. 3,400 clients were not tried, since 1,000 already made etcd time out.
The clients verified each answer. A time limit ended the run before the recorded history was checked, so that is **undecided**.

| Step | Seconds, with the recovery | Slowest request of the 1,000 clients, s |
|---|---|---|
| Start of the nodes | 13.4 | |
| Start of the clients | 64.1 | 10.6 |
| Publication, then cut | 1.3, 28.7 | 6.9 |
| Kill of a node | 28.3 | 1.5 |
| Loss of a rack of 20 nodes and their disks | 33.5 | 1.7 |
| Two new nodes; their 1% of the replicas moved in 2.4 s | 10.6 | 0.8 |

## Finds

1. **An increment whose cursors have expired barely advances beside the main job.** On three nodes with 300,000 keys, after the cleaner had
   reclaimed the log of the previous dump, it took 13 s without load. Beside 30,000 lookups and 2,000 updates per second it wrote 25 records in 80 s. Two repetitions reached 0.6% and 5.8% in that time, and ended in 36 s without load. In the soak
   one took about 20 minutes, and the full dump 88 s. By reading, and not confirmed by a fix: `ChangeReader` searches the whole log of each voter before it reports an
   expired cursor, a search restarts at the lowest address whenever a slot joins it, and `PartCapture` scans no base until all searches have ended.
2. **A scrub that is behind slows dumps.** With a period of 5 s, a dump beside lookups from flash took over 20 s instead of 7 s, in one run each.
3. A write to a replaced version got `kUnknownOutcome` instead of `kTableReplaced` in about 1% of the calls under faults. It never had an effect.
4. One second of the soak had a lookup p99 of 68 s in the open-loop generator, while no recorded operation took over 2.4 s. A backlog from the machine's overload is likely, but was not shown.
5. With a restricted credential, `top` showed every node as unreachable. It works since edb721b2.
6. `slotkv dump` retries a malformed `--seed`, such as a list, for its whole timeout.

A wrong guess about the first was that restarts cause it. A dump took 9 s without one, 12 s with one, and 16 s with three.

## Earlier bugs

117 of 135 reproductions held, at 2ba0c9c to f637f6f. 85 ran unchanged, and some of those may miss their trigger, since they look for leaders in `CLUSTER SLOTS` or send protocol
version 1. Most others needed the present way to list replicas, or `--stopped-nodes`.

| Reproductions | Result |
|---|---|
| 4 that held at dfcd1bf | They no longer reach their trigger: they parse dump format 1, speak protocol version 1, or need a slow drop. |
| 14 that did not hold at dfcd1bf either | 13 fail in their set-up, and one omits a step of the documented recovery. |
| Stalled TLS handshakes, counted as held | It failed once at 126 handshakes per second, which is [the known limit](../../bugs/security/stalled-tls-handshakes-lock-clients-out.md) of a busy thread, and held once. |

A repetition at 20b929d3 was stopped after 49 scripts, because it overloaded the machine. 39 held, and nine timed out or failed in their set-up. In one, which had held before, `move-slots` exited with 0
but a node still named the old leader. That is **unexplained**.

## Changed tests

No test that changed between 2ba0c9c and c3f7c033 lost an assertion. Two seeds that were expected to fail must now pass. One search for a planted bug among
10,000 seeds became a directed unit test, so nothing shows any longer that random runs reach that bug.

## Not tested

- Power loss, clock faults, slow disks, separate machines, and the read modes other than the default.
- Damaged dumps, interrupted dumps, and C++ programs for dfcd1bf, beyond the repository's own tests.
- Table statistics and limits, priorities, and reads within a rack, which no tested commit had.
- node-redis and valkey-glide, and moves of chosen slots under TLS.
