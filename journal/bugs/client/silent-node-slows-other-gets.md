# A silent node slowed the gets for healthy nodes

## Found by

An independent model tester of the C++ and Python clients, on release 0.2.0.

## How it showed

With one silent node, 3,000 calls per second of 1,000 rows and a timeout of 5 ms, the median latency of a get for a
healthy node rose from 0.3 ms to about 7 ms.

## Cause

Each expiry of a call walked every item of the abandoned requests, under the client's mutex.

## Fix

The walk skips the requests of finished calls.

The finder's script still gave 7.45 ms afterwards, so the fix was taken to be incomplete, and the remaining walk over the requests was suspected.
That was wrong. The script's probe shares an event loop with up to 32 calls of about 0.2 ms of Python each, so it shows about 7 ms whenever that loop
falls behind. On the overloaded machine it did so without any fault too. There the I/O thread spent 130 us per call with a silent node and 127 us with one that
refuses connections, and `RemoveItems` had under 2% of the profile.

The script's median during the fault, in four alternating runs on an idle machine with 32 vCPUs:

| Version | Silent node, ms | Refused connections, ms |
|---|---|---|
| 0.2.0 | 6.53, 6.21, 6.63, 7.06 | 0.35, 0.38, 0.37, 0.42 |
| `977b2b6` | 0.45, 0.45, 0.49, 2.71 | 0.43, 0.44, 3.43, 0.53 |

Without a fault it is 0.23 to 0.33 ms. The two slow runs of the new version, one in each column, were not examined further.

## Cost

None.

## Test

None, since it would assert a speed.
