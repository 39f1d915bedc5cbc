# Planted bugs that few seeds catch

Each change of simulated code draws the runs anew, so a search with few hits can end with none. That fails its test without any bug in the product.

The search for `refuse_forwarded_write_in_doubt` had been moved to seed 15,001 for that reason. `ForwardingTest.DoesNotRefuseAWriteInDoubtWhoseRetriesAreRefused` replaces it.

In one full run, five other searches had their first hit after over 5% of their seeds. They were repeated at 8313c24, for at most 8 hits or 500 s:

| Planted bug | Seeds of its test | Hits | Last hit | Directed test |
|---|---|---|---|---|
| `stream_asks_only_leader` | 10,000 | 2 | 6,476 | None |
| `short_support_counts_as_long` | 100,000 | 3 | 34,864 | None |
| `read_after_leaderless_window` | 100,000 | 2 | 41,850 | `ReplicationScenariosCatch` |
| `queue_refused_write_last` | 10,000 | 8 | 6,471 | `ForwardingTest` |
| `condition_keeps_expired_key` | 10,000 | 6 | 2,410 | None |

The first three are still marginal.

## Directed tests

The three rules without one now have a test that needs no seed:

| Planted bug | Test |
|---|---|
| `stream_asks_only_leader` | `test_reads_changes_that_precede_the_copy_of_the_new_leader`, on real nodes. I saw it fail with the call removed. |
| `short_support_counts_as_long` | `FastFailoverTest.ShortSupportDoesNotRenewLongSupport`, which plants the bug itself |
| `condition_keeps_expired_key` | `ReplicationScenariosCatch`. An existing scenario already caught it, which nobody had tried. |

The searches stay, since they test the simulator's checkers. A change can therefore still leave one without a hit; the same commit then fails in every run.
