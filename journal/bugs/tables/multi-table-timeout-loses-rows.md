# A long call for several tables lost its answered rows

## Found by

An independent model tester of the upgrade and the clients.

## How it showed

With `timeout=6` and one unavailable slot, `get_rows` of several tables reported all 600 rows as timed out, and
`put_rows` turned 465 acknowledged rows into unknown outcomes.

## Cause

The late row used the whole deadline, and the tables' 5 s leases ended meanwhile. The renewal that confirms a batch then
had a timeout of zero, and its failure revoked every result. Calls for one table were unaffected, because each of their
batches has its own timeout.

## Fix

That renewal gets at least a tenth of the call's timeout. Ending the batch early to save that time was rejected, since
it would fail rows that arrive within the deadline.

## Cost

Such a call can end a tenth later than its deadline, if the catalog does not answer either.

## Test

`MultiTableTest.AnsweredRowsKeepTheirResultsAtATimeoutThatOutlastsTheLease`.
