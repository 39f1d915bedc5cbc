# Versions of tables, and their publication

**Problem.** Replacing a model of two tables in place mixed both versions in 3,556 requests over 10 s. Dropping it first stopped ranking for 13 s.
A pointer key worked, but protected no version from a put or a drop, and could not be written on a full disk.

**A version is a table ID.** Row keys and the checks of reads are unchanged. A write costs one more hash lookup while any version is replaced or frozen.
Small numbers per name would read better, but need a counter that outlives all versions. The role is separate from the state, so imports and
restores hide every role in the same way.

## The switch

Only the last option was built.

| Option | Consequence |
|---|---|
| Switch, then a barrier | A leader that is behind acknowledges a write to the old version after a client has opened the new one. The planted bug `switch_before_barrier` shows it. |
| The same, and opens wait for the barrier | One unavailable slot keeps every ranker from starting. |
| Freeze with a final error, barrier, switch | A writer gets the error, opens the table, and gets the same version. |
| Freeze with a retryable status, barrier, switch, barrier | Writers pause for the first barrier. The controller aborts after 5 s. |

The incoming version of a rollback also needs the retryable status; otherwise a node that is behind refuses a write to the live version.
Commands can be delayed and repeated, so `Publish` and `DropVersion` carry the catalog version that they are based on. A comparison of IDs alone fails after a rollback.
Two overlapping publications of one name therefore conflict even without a condition. Returning at once for a version that is already live
[was wrong](../../bugs/tables/first-faults-of-versions.md).

The simulator found each of the nine planted bugs within 3 s.

## Measurements

`benchmarks/python/versions.py`, three 1-core nodes of 128 MiB, on a **busy** machine (load average 80 to 100 on 32 CPUs). None was repeated on an idle one.

| Call | Median, ms | Maximum, ms |
|---|---|---|
| `create_version` | 20 | 31 |
| `publish` of 1; of 26 tables | 68; 62 | 105; 86 |
| `open_tables` of 1; of 26 | 0.38; 0.36 | 8.6; 11.9 |

## Warming

`HOTKEYS` has 16 keys per core, far too few. The cache itself is the list of hot IDs, so scans got a flag that omits uncached keys and reads no flash.
The client reads those IDs from the new version twice, since S3-FIFO evicts a value that was read once.

The first 500 requests of 100 Zipf IDs among 20,000, with 500,000 rows per version and caches that are full of other rows; three alternating runs:

| | p50, ms | p99, ms |
|---|---|---|
| Before the switch | 0.07 to 0.08 | 0.15 to 0.41 |
| After it, cold | 0.51, 0.54, 0.54 | 4.2, 4.7, 3.0 |
| After warming 81,000 to 95,000 rows for 4.4 to 5.2 s | 0.19, 0.10, 0.43 | 1.6, 0.87, 2.6 |

**The target of 1 ms is missed in two of three runs,** and there is no profile. The likely cause is that at least three quarters of the warmed rows are
cached but cold, and evict hot ones that were warmed earlier. Filtering the scan by S3-FIFO's frequency is the next thing to try.
Also open: followers' caches are not warmed deliberately, one client does all the work, and latency during the warming was not measured.
