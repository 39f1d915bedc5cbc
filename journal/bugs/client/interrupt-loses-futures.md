# An interrupt left asynchronous calls pending for ever

## Found by

An independent model tester of backups and clients, on release 0.2.0.

## How it showed

After one SIGINT in `run_forever()`, 108 to 445 of 500 calls never ended.

## Cause

The dispatcher iterated over a list that it had already removed from the native queue. An exception from a signal
handler discarded the rest.

## Fix

The native queue appends to a list of the dispatcher, which is cleared only after every future is resolved; after an
exception the dispatcher runs again. Storing a returned list would not be enough, because Python runs signal handlers
between a call and the assignment of its result.

## Cost

None.

## Test

`test_interrupt_while_futures_are_resolved_loses_none`.
