# Figures of the clients, the bulk commands, failovers and TLS that earlier manuals gave

## Batches for many nodes

A message costs far more than a key, and 100 keys on 200 nodes are about 79 messages to leaders, or 41 to the fewest replicas.
Once messages for 16 nodes are waiting, the send threads share them. Messages of concurrent batches that wait for one node
leave in one `send()`, so **share one client among the threads of a process**. Nothing is delayed in order to
be merged. With `io_thread_count` 0 there are no send threads.

The table gives medians of three runs, in us per batch of 100 cached keys. It dates from release 0.2.0 and was not measured
again. Rows without `kAllSlots` read from the leaders, as `kHotSlots` does.

| Nodes | Batches in flight | Setting | Client CPU time | p50 | p99 | Batches/s |
|---|---|---|---|---|---|---|
| 200 | 1 | `send_thread_count` 0: one `send()` per leader | 1,533 | 1,490 | 5,731 | 619 |
| 200 | 1 | | 1,988 | 717 | 3,157 | 1,263 |
| 200 | 1 | `kAllSlots` | 1,200 | 570 | 2,268 | 1,517 |
| 200 | 1 | `kAllSlots`, `send_thread_count` 0 | 1,060 | 1,042 | 3,525 | 891 |
| 200 | 16 threads | | 652 | 2,204 | 7,257 | 6,402 |
| 200 | 16 threads | `send_thread_count` 1 | 443 | 3,458 | 9,695 | 4,250 |
| 200 | 16 asynchronous | | 570 | 1,973 | 6,430 | 7,022 |
| 24 | 1 | `send_thread_count` 0 | 315 | 300 | 944 | 2,916 |
| 24 | 1 | | 367 | 233 | 1,026 | 3,547 |
| 24 | 16 threads | | 356 | 2,087 | 5,800 | 6,998 |
| 24 | 16 asynchronous | | 159 | 1,054 | 2,620 | 12,711 |

```sh
build/release/bin/slotkv-client-bench --seed 127.0.0.1:7000 --load --spin-us 0 --seconds 0.9 --callers 16
```

The machine is a 32-vCPU AMD EPYC VM, with 1-core nodes on 24 CPUs and the client on 8. The 24 nodes poll,
and the 200 sleep. On loopback the sender also runs the node's TCP input, and waking a sleeping node is 45% of
the first row's CPU time. Polling adds to the CPU time, so `spin_duration` is 0 here.

## Python client

Microseconds per call from one thread: the median and range of five runs, on a shared 32-CPU AMD EPYC
virtual machine. Three 2-core nodes on loopback hold 512-byte rows in memory. redis-py 4.3 uses hiredis
and one cluster pipeline. The figures date from release 0.2.0 and were not measured again.

| Call | Items | `Client` | `AsyncClient` | C++ | redis-py |
|---|---|---|---|---|---|
| `get_rows` | 1 | 31 (28-36) | 55 (44-86) | 24 (23-26) | |
| `get_rows` | 1,000 | 330 (236-406) | 466 (301-532) | 258 (203-315) | |
| `get_rows` | 50,000 | 12,500 (10,500-15,900) | 19,400 (17,400-22,400) | 17,300 (12,300-22,000) | |
| `put_rows` | 1 | 549 (461-571) | 637 (601-701) | 501 (497-512) | |
| `put_rows` | 1,000 | 4,710 (4,420-5,020) | 5,270 (4,700-5,600) | 4,420 (4,340-5,920) | |
| `get` | 1 | 17 (16-20) | 27 (27-35) | | 50 (47-64) |
| `get_many` | 1,000 | 260 (249-283) | 292 (267-326) | | 6,670 (6,310-7,930) |
| `put_many` | 1,000 | 4,610 (4,170-4,800) | 4,820 (4,500-5,120) | | 20,600 (17,700-22,600) |

```sh
cmake --preset release -DSLOTKV_BUILD_PYTHON=ON
ninja -C build/release slotkv slotkv-server slotkv_python slotkv-table-baseline
build/release/bin/slotkv local start --directory build/cluster --memory 768MiB --disk 2GiB --cpus 0-5
PYTHONPATH=build/release/python taskset -c 6-13 python3 benchmarks/python/run.py --seconds 0.15 \
    load get_rows put_rows get get_many put_many
```

## Bulk commands

`python3 -m benchmarks run backups` gave these ranges over three runs, with three 2-core nodes on one disk of an idle 32-core machine.
The table has 1 M cached rows of 512 bytes, and the files were moved to tmpfs.

| Work | 1 part | 2 parts | 4 parts |
|---|---|---|---|
| Export, M rows/s | 1.2 to 1.7 | | |
| Dump, M rows/s | 1.5 to 1.9 | 2.0 to 2.4 | 2.3 to 2.5 |
| Restore, M rows/s | 0.42 to 0.50 | 0.54 to 0.61 | 0.50 to 0.59 |
| Increment after 1% of the rows have changed | 0.3 s, 1.04% of the bytes | | |
| `take_cut()` of a ready checkpoint | 8 to 14 ms | | |

Beside continuous dumps, the main job's lookup p99 of 0.2 ms grows by a factor of 1.1 to 1.6, and its update p99 by up to 1.2.
Do not write a dump to a node's own disk: that raised the update p99 from 13 ms to about 230 ms.

The remaining figures date from release 0.2.0.
Three 2-core nodes shared one disk of a busy 32-vCPU virtual machine. Rows have 512 bytes, files are in tmpfs, and each
time is that of the whole command on an idle cluster.

| Work | Time | For comparison |
|---|---|---|
| Import of 1,000 rows | 0.04 s | |
| Import of 1 M rows, also big-endian in Fortran order | 1.6 to 2.2 s, in 28 MB of memory | fio writes three replicas' bytes durably in 1.7 s. redis-py pipelines need 28 s. |
| Export of 1,000 rows among 2 M keys | 0.1 s | An export examines the index entry of every key in the cluster. |
| Dump of 1 M keys from flash | 11.6 s | One random read per key; fio needs 9.3 s. |

The redis-py times are extrapolated from 20,000 rows. Beside the main job at 150,000 lookups per second, with its rows in
memory, in alternating runs of 1.5 s:

| Command | Keys per second | Lookup p99 alone, us | Beside it, us |
|---|---|---|---|
| `import` | 47,000 | 537, 365, 403 | 594, 573, 391 |

While lookups also read from flash, a dump of uncached rows slowed to 8,000 keys per second.

## Failover time

`tests/fault/failover_benchmark.py`, with 5 nodes, 3 etcd members and the closed-loop main job on one
8-vCPU virtual machine per row. A figure is the slowest request of a native client from the fault until the
victim has rejoined. The figures date from release 0.2.0 and were not measured again.

| Fault, 20 trials each | Median, s | Worst, s | Target, s |
|---|---|---|---|
| Kill | 0.83 | 0.90 | 1.5 |
| Pause | 0.83 | 0.89 | 1.5 |
| Cut off from peers, etcd and clients | 0.84 | 0.90 | 1.5 |
| Kill of the controller and the etcd leader | 0.84 | 0.95 | 3 |
| Pause of both | 0.89 | 1.13 | 3 |

Moving 1% of the slots held a request for at most 36 ms, in one run. A reconfiguration needs several syncs
on each node and in etcd, so a slow disk lengthens these times: with two such clusters on one disk, the worst
trial took 3.9 s. After a node's replies have been dropped for a second, TCP's backoff delays requests by up to 1.9 s.

## Cost of TLS

Three nodes with one core each and a tmpfs, on an idle virtual machine with an AMD EPYC and OpenSSL 3.0; 300,000
values of 256 to 768 bytes; `slotkv-bench` over loopback. Cells give the median and range of three alternating
runs of 1 s. The figures in this section date from release 0.2.0 and were not measured again.

| Workload | Plaintext | TLS |
|---|---|---|
| `ranking_memory` at 150,000 lookups/s: batch p50, us | 201 (193-212) | 287 (266-295) |
| The same: batch p99, us | 489 (487-494) | 606 (602-729) |
| `ranking_memory`, closed loop: M lookups/s | 2.53 (1.58-2.69) | 1.65 (1.37-1.80) |
| `cached_batch`: M lookups/s | 6.97 (3.63-7.15) | 3.53 (3.28-3.85) |
| `single_get`: p50, us | 17 (16-19) | 27 (25-28) |

Most of the cost is AES-GCM, at 4.7 GB/s per core with Debian 12's OpenSSL 3.0 and 21 GB/s with
3.6, which uses wider instructions. With one handshake thread, X25519 and a P-256 key, 3,400 clients that connect
at once take 1.5 s.

The system's `openssl.cnf` selects the key exchange. If it prefers P-384, a handshake with OpenSSL 3.0
takes 1.9 ms instead of 0.3 to 0.5 ms, and half of those 3,400 clients time out and must reconnect.
