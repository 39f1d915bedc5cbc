# One null creation time failed a Feast materialization

**Found by** an independent model tester of connectors: `struct.error`, with 1,000 of 3,000 entities unwritten.

**Cause.** Feast passes a null as `pandas.NaT`, which is true, so `creation_time or event_time` kept it.

**Fix.** `pandas.isna()` decides. A null event time is refused with the entity's key.

**Test.** `test_null_creation_time_counts_as_the_event_time`.
