# Recognizing a fast open loop of writes

## Problem

The client allows the [commit window](../replication/commit-window.md) while its mean number of calls in flight is far below the peak. An open loop
of thousands of calls per second fails that test, and over a third of `fleet_machine`'s entries were not delayable.

## Choice

When calls keep lacking credit, the client measures its rate over 256 calls without delays. It then delays every call until they fall 64 calls behind a schedule that is 15% slower.
It measures again if the rate doubles, or after 64 times the measurement's duration. Failures back off from 0.1 to 10 s.

Two variants were rejected on paper. A measurement that starts at once includes the stall of the calls that are still delayed, so a closed loop would pass; it starts 20 ms later. A margin of 25% has fewer false failures,
but a closed loop could lose that much.

## Results

In the unit test's model, open loops of 300 to 10,000 calls/s have over 90% of their calls delayed in their first 20 s (94.7% at 600/s). Closed loops of 2 and 64 callers keep 99% of their rate, and a lone writer never starts a trial.

| One run on a busy machine; three 2-core nodes, `read_mode = "lease"`, no hedging | 1/16 of a machine's load per core | 1/4 |
|---|---|---|
| Syncs per update (0.68 at 1/16 in an earlier run; full windows need 0.23) | 0.35 | 0.09 |
| Appended bytes; padding (1.7 KB earlier) | 1,768; 676 | 1,573; 126 |
| Busy us per update | 102 | 64 |
| Disk KB per update, all reads and writes of the processes | 5.7 | 3.7 |

The load average was near 100, and the second run missed its lookup rate, so the last two rows prove nothing. **The targets of 65 us, 30 us and 3 KB were not measured on an idle machine.**
