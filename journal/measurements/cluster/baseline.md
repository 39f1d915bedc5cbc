# Baseline

Later versions are measured against commit `43b5446`. It is the first on which the 5-minute main job at
8 times the memory limit was run together with the rest of `tests/integration`: crashes, quorums, stock
clients, bad input and full nodes. 127 of those 128 tests passed. The other exposed a race in
`slotkv local start`, which could kill etcd during its first start and leave it unusable; a later commit
fixes that.

```sh
make build && scripts/install_packages.sh bench
/usr/bin/python3 -m benchmarks run cached_batch ranking_memory --short --peer-directory DIR
/usr/bin/python3 -m benchmarks metric ranking_memory --short     # One figure, to compare commits.
```

## Figures

32 vCPUs of an AMD EPYC, one virtio disk, loopback, nothing else running. Six runs of `--short`, three
each of `a259864` and `6669cf6`. They precede the baseline by a few fixes, mostly to the handling of full
disks; [performance](../../../docs/performance.md) compares with the baseline itself. Median and range, in thousands of lookups per second per
server core:

| Case | slotkv | Valkey 9 | Ratio of medians |
|---|---|---|---|
| `cached_batch`, peak | 2,882 (2,625 to 3,019) | 879 (620 to 925), pipelined `GET` | 3.3 |
| `cached_batch`, p99 within 1 ms | 1,970 (1,559 to 2,164) | 299 (248 to 432), `MGET` | 6.6 |
| Pipelined `GET`, peak | 2,503 (2,326 to 2,602) | 879 (620 to 925) | 2.8 |
| `ranking_memory`, peak | 597 (547 to 655) | 523 (489 to 541) | 1.1 |
| `ranking_memory`, p99 within 1 ms | 370 (239 to 435) | 295 (0 to 344) | 1.3 |

In `ranking_memory` slotkv logs every update durably on three replicas; Valkey has no replica and no
persistence. The update p99 was 10 to 14 ms at these rates.

The 5-minute run used three nodes of 128 MiB with 1 GiB of values each and a 1,792 MiB disk limit. It
gave no wrong answer, and peak resident memory and disk use stayed within the limits while writes
reached 1.25 times the disk limit.
