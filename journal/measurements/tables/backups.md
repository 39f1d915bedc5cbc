# Dumps, increments and restores

`python3 -m benchmarks run backups --trial-seconds 2`, three times on an idle 32-core machine. Three 2-core nodes share one disk, and the table has 1 M cached rows of 512 bytes.
Each rate is a run's median of three commands. For the second column, the benchmark's directory was changed to tmpfs; that commit also paces streams like copies.

| | Files on the nodes' disk | Files in tmpfs | Target |
|---|---|---|---|
| Export, M rows/s | 1.34, 1.46, 1.64 | 1.22, 1.36, 1.70 | |
| Dump in 1 part | 1.79, 1.66, 1.94 | 1.61, 1.52, 1.90 | At least the export: met |
| In 2 parts | 1.95, 1.80, 1.82 | 2.02, 2.15, 2.40 | Grows with the parts: only in tmpfs |
| In 4 parts | 1.73, 1.75, 2.02 | 2.32, 2.31, 2.49 | |
| Restore in 1 part | 0.46, 0.51, 0.49 | 0.42, 0.43, 0.50 | |
| In 2 parts | 0.55, 0.24, 0.34 | 0.59, 0.54, 0.61 | The same, and only up to 2 |
| In 4 parts | 0.23, 0.45, 0.24 | 0.55, 0.50, 0.59 | |
| Increment after 1% of the rows changed five times | 0.3 s | 0.3 s; 1.04% of the bytes | 3%: met |
| `take_cut()` of a ready dump, ms | 14, 18, 16 | 9, 14, 8 | |
| Lookup p99 beside continuous dumps, over 0.2 ms alone; 9 trials | 1.26 (1.15 to 1.44) | 1.39 (1.14 to 1.58) | 1.25: **missed** |
| Update p99, over 13 ms alone | 17 (15 to 20) | 1.06 (0.95 to 1.16) | |

- The dump's file writes delay the logs' syncs on a shared disk: the factor of 17 vanishes in tmpfs.
- Those dumps read 2 M keys in 1.2 s from six cores that also served 150,000 lookups per second. Cached scans have no rate limit, only a low priority. The miss is about 80 us and was not profiled.
  Next to try: one batch of scans in flight instead of three while lookups are served.
- Six cores and one disk are probably the limit of the parts. That was not profiled either, and several machines were not tried.
- The summary takes about 49 KB, so the 3% needs a dump of at least 3 MB.
- The first run showed an increment of 4.17%. The benchmark had divided by one of the full dump's four parts.
- On a busy machine, a dump of 400,000 rows peaked at 26 MB of memory, its increment at 38 MB and the restore at 29 MB; an empty dump took 20 MB.
