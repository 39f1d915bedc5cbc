# Parsing, hashing and copying a put once

## Problem

Each replica decodes a put six times: for validation or the hot-key check, admission, the pending entry's counts, formatting,
prefetching and application. Its value is hashed ten times: at both ends of two links, and for the record and the batch on each
replica. Each replica also copies it into a pending entry. [log-path.md](../storage/log-path.md) had only estimated what these repetitions cost.

**Four changes were built and measured, each by itself. None lowered the cost of an update measurably, and all four are reverted.**

| Change | Commit |
|---|---|
| Parse | "Validate and count an entry's mutations once per replica" |
| Shared checksum | "Send a record's checksum to the followers" |
| No pending copy | "Keep an uncommitted put in the batch buffer" |
| Summed batch | "Derive a batch's checksum from those of its records" |

## Method

Each build of 4c7ddc6 plus one change had a cluster of three 1-core nodes with 500,000 keys, on one 8-vCPU AMD EPYC virtual machine.
The clusters took turns for 1.5 s under `perf`, in rotating order. The load generator reported no failure. The machine has no
instruction counter, and one binary's busy time varied by a factor of two, with 5.3 s of steal time in the first series.

Samples are therefore scaled to equal time in the code that no change touches, without the polling loop. *Hash* is all checksums.
*Libc* is mostly `memmove`. *Path* is those two, and the functions of admission, streams and the log. *Busy* is not scaled, and
includes the profiler's cost. Cells are medians (ranges) of seven runs, in us per update over three replicas.

## Results

| Uniform puts of 512 bytes | Hash | Libc | Path | Busy |
|---|---|---|---|---|
| Unchanged | 0.38 (0.35-0.46) | 0.42 (0.40-0.47) | 3.69 (3.43-4.00) | 13.2 (7.4-14.6) |
| Parse | 0.41 (0.33-0.45) | 0.45 (0.39-0.49) | 3.71 (3.11-4.15) | 12.6 (7.5-19.2) |
| Shared checksum | 0.31 (0.27-0.38) | 0.44 (0.38-0.46) | 3.47 (3.06-3.96) | 12.4 (7.5-13.5) |
| No pending copy | 0.43 (0.38-0.48) | 0.72 (0.57-0.75) | 4.22 (3.97-4.43) | 11.8 (8.1-14.4) |
| Summed batch | 0.32 (0.28-0.37) | 0.42 (0.39-0.47) | 3.61 (3.42-3.79) | 10.4 (7.5-15.2) |

| Uniform puts of 16 KiB | Hash | Libc | Path | Busy |
|---|---|---|---|---|
| Unchanged | 10.8 (10.1-13.4) | 18.8 (15.9-20.4) | 41.8 (39.0-47.0) | 118 (92-142) |
| Parse | 12.0 (9.3-13.0) | 18.5 (17.2-22.1) | 42.9 (37.3-47.6) | 114 (76-131) |
| Shared checksum | 4.5 (3.5-5.5) | 24.0 (20.5-27.0) | 40.6 (34.9-44.9) | 106 (99-142) |
| No pending copy | 10.5 (8.5-14.2) | 19.5 (17.5-25.1) | 41.7 (39.1-53.6) | 115 (71-215) |
| Summed batch | 9.9 (7.5-11.4) | 18.9 (17.1-23.2) | 41.2 (35.7-47.1) | 119 (74-167) |

The last two columns below are a second series, of ten runs with 10.9 s of steal time, in which the unchanged binary ran in two clusters. Those two
differ by 0.15 and 0.25 us, which is the resolution of *Path*. In the main job, *Path* includes the copies of the lookups.

| Path | Main job, 0.5 M lookups/s per core | Uniform puts of 512 bytes | Main job, closed loop |
|---|---|---|---|
| Unchanged | 4.26 (4.17-5.20) | 3.70 (3.43-4.04) | 4.77 (4.12-5.15) |
| Unchanged, second cluster | | 3.85 (3.60-3.93) | 5.02 (4.72-5.19) |
| Parse | 4.47 (3.82-5.08) | 3.93 (3.38-4.29) | 4.96 (4.30-5.15) |
| Shared checksum | 4.35 (4.10-5.16) | 3.73 (3.45-3.98) | 4.87 (4.59-5.20) |
| No pending copy | 5.09 (4.71-5.61) | | |
| Summed batch | 4.34 (3.92-5.16) | 3.77 (3.24-4.05) | 4.65 (4.13-5.02) |

## Why each is reverted

**Parse.** A mutation's 8-byte header already is its parsed form, and lies beside the key that most passes read. So the change
carried the two results that the header lacks: that the mutations are valid, and admission's counts. Under Callgrind, `CountMutations()`
of one put fell from 91 to 76 instructions, and it ran once instead of twice. Extrapolated to all passes, that is about 470 instructions
per update, or under 0.1 us. It needs a second decoder with fewer checks, and more state between admission and the append.

**Shared checksum.** Stream entries carried the unsalted checksum in 8 more bytes. A 0.2.0 follower gets no streams, so its messages
were unchanged. Hashing fell by 16 to 72 ns at 512 bytes. At 16 KiB it fell by 6.3 us, but copying rose by 5.1, probably because the
first pass over a value takes its cache misses, whatever that pass computes.

It is also less safe. A wrong checksum from the leader's memory or processor makes the record corrupt on all three replicas, inside
batches whose own checksums are valid. Independent hashing confines that fault to one replica. A follower can only exclude it by hashing
the value, and a design in which only one follower trusts the leader would gain half as much and still lose two replicas.

**No pending copy.** The batch buffer became a ring, a pending entry pointed at its record, and only entries that outlived a wrap
were copied. Entries of up to 32 KiB were formatted at once, instead of 8 KiB. The estimate was a gain of 0.13 us, and the result a loss
of 0.5 to 0.8 us. The cause was not established. A ring touches more memory than two halves that restart at fixed addresses, and
a late copy finds its source and its destination evicted.

**Summed batch.** A batch's checksum was the sum of the salted checksums of its marks, frame headers and records. That removes one
pass per replica and shares nothing between nodes. Hashing fell by 60 to 108 ns at 512 bytes in all four comparisons, and by 0.9 us at
16 KiB. That is about 1% of an update, and *Path* does not resolve it. Released data needs the old checksum too, so the detection of
torn writes would have two forms permanently.

## Wrong guesses

- I counted passes, but a repeated pass over cached bytes is cheap. At 16 KiB, three batch checksums cost about 1 us.
- The first scaling included the polling loop in the reference time, and showed gains of 0.4 to 0.5 us in the main job for three of
  the changes. Polling shrinks when the host slows down, so it is no reference. Without it, those gains disappeared.
