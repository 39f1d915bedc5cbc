# An import exceeds its rate after a drain (open)

**Found by** an independent model tester of the bulk commands in 0.2.0. It was taken for fixed, until that script ran again at `07b3d07`.

**Symptom.** Node 0 of four was drained during an import beside 40,000 lookups/s. In the next 3 s, three runs wrote 108,850, 9,293 and 159,437 rows/s, against a limit of 32,000. The last ran on an idle machine.

**Cause.** Unknown. There is no fix and no test.
