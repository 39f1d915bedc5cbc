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

## A shorter first measurement, not merged

These runs had default settings, 750,000 keys and an idle 32-vCPU VM. Cells give three alternating runs of 2.4 s. The busy time is noisy, since a lookup took 27 to 31 us.

| Share of the load per core | Delayed calls | Syncs per update | Disk KB per update | Busy us per update |
|---|---|---|---|---|
| 1/16 | Without the trial | 0.63, 0.64, 0.64 | 4.5, 4.8, 5.0 | 151, 136, 130 |
| 1/16 | With it | 0.76, 0.64, 0.56 | 5.1, 5.9, 5.4 | 137, 115, 166 |
| 1/16 | All | 0.27, 0.27, 0.27 | 3.1, 3.5, 3.5 | 68, 123, 82 |
| 1/8 | With the trial | 0.13, 0.14, 0.14 | 3.1, 3.1, 3.0 | 90, 76, 102 |
| 1/8 | All | 0.14, 0.13, 0.14 | 2.9, 2.8, 2.7 | 89, 38, 48 |

At 1/4 the lookups' p99 was over 100 ms, so those runs give no cost.

In the unit test's model, an open loop of 470 calls/s has only 78% of the calls of its first 3 s delayed. A first measurement of 32 calls, which doubles up to 256, raises that to 94%, and closed loops
still pass their tests. It was not measured on real nodes. A default of eight partitions, which gives the load of the last two rows, was built too and is not merged.
