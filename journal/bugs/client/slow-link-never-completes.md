# A large write never completed on a slow link

## Found by

An independent model tester of the C++ and Python clients, on release 0.2.0.

## How it showed

At 400 kB/s, `put_rows` of 8 MiB with a timeout of 40 s reconnected and sent the same frames until it timed out.

## Cause

A node is silent until it has a whole frame, and the client closed a connection after a fixed silence.

## Fix

After a silence with 64 KiB or more unanswered, that link's large requests get twice the time, up to 256 s, for 10
minutes.

Two other remedies were rejected by reasoning. Acknowledged TCP bytes do not show progress behind a proxy with large
buffers, and a paused node's kernel acknowledges too. Smaller frames do not help one value of 1 MiB.

The first version kept the longer time for the whole 10 minutes. An independent model tester of the change showed that
repeated silent drops of a fast connection then cost 2, 4, 8 and 16 s, and that puts ended with unknown outcomes. A
large request that is answered within 2 s now ends it (`CoreTest.SilencesOfAFastLinkDoNotLengthenItsTimeout`).

## Cost

The first large write on a slow link is still sent a few times.

## Test

`CoreTest.LargeWriteOnASlowLinkGetsMoreTimeAfterEachSilence`.
