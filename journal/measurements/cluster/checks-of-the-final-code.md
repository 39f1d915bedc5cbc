# Checks of the final code

These ran at `f89db21`, or at `07b3d07`, which differs only in `import`.

| Check | Result |
|---|---|
| Simulator, seeds 1 to 100,000 | Seed 97881 fails, as it does at `654ad4f`: a conditional put with a time to live ended with an unknown outcome after 4 s. It was not examined. |
| Recorded histories under faults, with a rolling upgrade from 0.2.0 and its Python client, twice | 4.4 million operations had no wrong answer. Beside a load average of about 70, one call waited 5.15 s during an upgrade, above the bound of 5 s. The second run kept the bound. |
| The 135 scripts that broke 0.2.0 | 107 hold, two of them only on an idle machine or with the new `--stopped-nodes`. 25 fail in their set-up, which expects 0.2.0. Three fail: an upgrade on a full file system, a recovery that omits a documented step, and [an import's rate](../../bugs/tables/import-exceeds-its-rate-after-a-drain.md). |
| ThreadSanitizer's unit tests, 20 times; each fuzzer, 5 minutes | No failure |

The [clock poll](../../decisions/clocks/clock-quorum.md) made no visible difference to a cold restart of 200 nodes under clients: the longest delay was 3.1 s with it and 3.4 s without, in one run each.
