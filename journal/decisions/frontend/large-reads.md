# Large reads yield to small ones

## Problem

At 4 times more data than memory, batches of 100 had a p99 of 23 ms beside four clients that read uniform batches of 5,000 in a closed loop,
against 0.35 ms alone. Both figures are from an idle VM.
