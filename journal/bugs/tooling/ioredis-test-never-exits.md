# The ioredis test program sometimes never exited

## Found by

A full run of the CI script, after another had passed.

## How it showed

`test_counters_stay_exact_through_migration_and_failover[ioredis5]` timed out waiting for its program to end. Repeated
alone, the two ioredis cases hung in 6 of 20 runs, and in 3 of 12 with the programs of `a48db17`, before this round's
fixes.

## Cause

A lost reply was the first suspicion, and was wrong. In the live hang every round had been checked, and `disconnect()`
had closed all connections but one idle one, to the node that the test restarts. That connection kept Node.js alive. Why
ioredis loses track of it was not traced.

## Fix

The program exits explicitly after `disconnect()`. A failed assertion or an unfinished round never reaches that line.

## Cost

None.

## Test

The same test: 30 of 30 runs passed with the change.
