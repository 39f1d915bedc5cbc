# Monitoring

Operators need latencies, slow requests and hot keys. A cached lookup costs about 400 ns on this machine, so
one reading of the clock per key would be visible in `cached_batch`.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| When to read the clock | Per key; per sampled key; once per received input | Once per input, since the arrival time is read anyway. Sampling would miss slow requests. Deferred reads take one reading each, and writes one per batch of results. The price: keys that arrive together all get the last one's time. |
| Histogram | `base::Histogram`; powers of two | Powers of two: 25 counters that another thread may read, and few series. |
| Slow log | One per node behind a queue; one per core | One fixed ring per core, gathered by the command. A slow batch of 100 keys would flush a log of 128, so the keys of one input merge into one entry. |
| Hot keys | Space-Saving; a majority vote per hash bucket | The vote: one bucket per sample and no heap. One key in 128 is sampled. |
| Replication lag | Counters on the write path; a walk of the replicas | A walk once a second in tasks of 128 slots, only after writes or a new map. A scrape never waits for a core, so it works while one is stuck. |
| HTTP | cpp-httplib's listener; only its parser | Only its parser. Its queue and its header lines have no bound, and it binds with `SO_REUSEPORT`, so two nodes could share a port unnoticed. |
| Default address | A fixed port; off | Off, so that an existing configuration opens no new port. |
| Ports of `slotkv local` | A third range; another loopback address | `127.0.0.2`. The block of 100 ports has no room for a third range of 40. |
| Readiness | One endpoint; two | Two. If `/ready` described the cluster, one failure would mark every node as not ready. `/restartable` has that meaning. |

Only the chosen options were built.

## Cost

Release builds before and after, alternately, on 1 million rows; every answer was verified. "Scraped" is
each node about ten times a second. Other work loaded the machine heavily, so the runs vary by far more
than the cost, and the profile is the better measure.

| Case | Before | After | After, scraped |
|---|---|---|---|
| `cached_batch`, one core, M keys/s | 2.21, 2.28, 2.37, 2.48, 1.65, 2.32 | 2.36, 2.10, 2.23, 2.28, 1.99, 2.53 | 2.27, 2.09, 2.38, 2.38, 2.30, 2.59 |
| `single_get`, p50 in us | 20.9, 20.6, 20.2 | 21.0, 21.0, 21.5 | 21.1, 21.1, 21.0 |
| `ranking_tiered` at 150 k/s with 128 MiB per node, p50 in us | 623, 655, 631, 619 | 651, 635, 590, 569 | 594, 680, 676, 561 |
| The same, p99 in ms | 7.1, 28.2, 2.5, 2.9 | 29.9, 28.7, 1.8, 4.4 | 1.6, 5.9, 13.2, 1.5 |
| `durable_write`, one leader, k writes/s | 168, 246, 120 | 261, 154, 102 | 144, 176, 147 |

In a profile of `cached_batch`, hot keys take 0.2% of the node's time, and all readings of the clock, the
earlier ones included, 0.6%. In `durable_write`, the walk for the lag takes 0.2%. A scrape of one node
of 200 costs it 3.3 ms of CPU time, outside the serving threads, against 0.9 ms for `/ready`.

## Wrong guesses

- I took the slow path of the log for rare. At saturation every write is slow, and reading its key was a
  cache miss: the monitor took 1.9 to 2.1% of the node in `durable_write`. Reading the key only for a new
  entry lowered that to 0.8%. The table above precedes this change.
- The first alert on the index compared it with the store's memory, at 75%. On a 96 MiB node, index and
  cache together get only 74%, so it could never have fired. The index now reports its own limit.
- A loaded scrubber is slower than a period of seconds: with 3 s, three nodes completed 0, 1 and 3 passes
  in about half a minute. So sleeping for two periods did not ensure that the corruption faults were found.
