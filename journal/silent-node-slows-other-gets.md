# Open: a silent node slows the gets for healthy nodes

## Found by

An independent model tester of the C++ and Python clients, on release 0.2.0.

## How it showed

With one silent node, 3,000 calls per second of 1,000 rows and a timeout of 5 ms, the median latency of a get for a
healthy node rose from 0.3 ms to about 7 ms.

## Cause

The finder's reading was that each expiry walks every item of the abandoned requests. The client now skips finished
calls in that walk, and this was first taken for a fix. The finder's script still gives 0.33 and 7.45 ms at `e001a28`,
on a busy machine, so that reading was incomplete. The walk still visits every sent request. No profile was taken.

## Fix

None yet.

## Cost

None.

## Test

None, since it would assert a speed.
