# Python raised IndexError and OverflowError

## Found by

Independent model testers of the clients and of recorded histories, on release 0.2.0.

## How it showed

A failed `get_rows` raised `IndexError`, and `get_with_expiry` raised `OverflowError` for a time after the year 9999.

## Cause

The error message indexed the first row with the call's status. The reported trigger had gone with the rewrite for
several tables, but a dropped table without IDs still fails a call while no row has that status. `datetime` ends long
before 2^56 ms.

## Fix

The message names a row only if there is one. A later time is returned as `datetime.max`.

## Cost

None.

## Test

`test_dropped_table_without_ids_raises_its_own_error` and `test_expiry_after_the_range_of_datetime_is_its_maximum`.
