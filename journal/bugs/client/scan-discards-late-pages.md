# A scan of large values never advanced

## Found by

An independent model tester of backups and clients, on release 0.2.0.

## How it showed

Beside lookups from flash, four scans of 1 MiB values timed out 12 times in a row before their first key.

## Cause

`Scanner::ReadPages` asked for 128 pages under one timeout and discarded all if one was late. Paced scans need over 10 s
for that many large pages, so each repetition did the same work again.

## Fix

At a timeout the call returns the pages that have arrived. The next call asks only for the late ones. Without that
second rule one unavailable slot would cost a whole timeout per call until every other slot was done, and the caller
would learn of it only at the end.

## Cost

A scan with an unavailable slot fails after two timeouts instead of one.

## Test

`ClientTest.ScannerKeepsThePagesThatArriveBeforeTheTimeout`.
