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

The load of `fleet_machine` ran on three 4-core nodes of an idle 32-vCPU VM, with `read_mode = "lease"`, no hedging and 125,000 keys. A switch turned the trial off. Cells give three alternating runs of 2.4 s.

| Share of a machine's load per core | Trial | Busy us per update | Disk KB per update | Update p99, ms |
|---|---|---|---|---|
| 1/4 | Off | 62, 58, 69 | 2.6, 2.5, 2.6 | 5.3, 6.6, 5.8 |
| 1/4 | On | 34, 18, 35 | 1.8, 1.9, 1.9 | 11.9, 11.5, 11.5 |
| 1/8 | On | 42, 41, 56 | 2.7, 2.4, 2.9 | 11.1, 11.7, 9.9 |
| 1/16 | Off | 74, 84, 77 | 3.1, 3.1, 3.3 | 11.3, 10.1, 11.3 |
| 1/16 | On | 91, 100, 97 | 3.6, 3.7, 3.4 | 10.8, 11.0, 11.3 |

One synchronous writer made 3,174, 2,935 and 2,874 puts/s. An update's cost is a difference from 15 lookups, so an error of 1 us per lookup changes it by 15 us.

**At 1/16 the trial made these runs worse, and the targets of 65 us, 3 KB and, at 1/4, 30 us are missed.** I had expected a gain at both loads. A generator thread there makes about 470 calls/s, so its measurement without delays
takes 0.55 s of a short run, and of every 30 s later. That would explain the loss, but no longer run has confirmed it, and no profile accounts for the rest. If a long run is also worse, trials should start only at higher rates.
