# An import seemed to exceed its rate after a drain

**Found by** an independent model tester of the bulk commands in 0.2.0. It was taken for fixed, until that script ran again at `07b3d07`.

**Symptom.** Node 0 of four was drained during an import beside 40,000 lookups/s. In the next 3 s, three runs wrote 108,850, 9,293 and 159,437 rows/s, against a limit of 32,000.

**Cause.** The script checks the fixed rate of 0.2.0, and only after the drain. Since 0.3.0, nodes limit the bytes in flight instead, so the rate
follows the commit latency. These are thousands of rows per second before and after the drain, on three CPUs whose other load varied:

| Run | Before | After |
|---|---|---|
| Node 0 drained | 72, 184, 7 | 69, 109, 9 |
| Node 3 drained, the script's control | 79, 33 | 72, 11 |
| Node 0 drained, without pacing (`--max-rate=1e9`) | 203, 117 | 247, 73 |

The drain does not raise the rate, and the control exceeds the old limit too. Nothing was changed but the documents.
