# Gets with a short timeout never used leaderless reads

## Found by

An independent model tester who recorded histories under faults.

## How it showed

With a paused leader, gets with a timeout of 2 ms failed for 0.7 to 0.8 s, until the failover. With a timeout of 20 ms
they succeeded after 20 ms. The main job's budget is 1 ms.

## Cause

The client probed a silent link only while an unfinished get was over 2.5 ms old, and expired calls were removed before
that check. Every test and benchmark of the feature had used long timeouts.

## Fix

A get that has timed out since the last check counts as late.

## Cost

Clients whose gets time out send more probes, within the existing limit per node.

## Test

`LeaderBypassTest.GetsWithAShortTimeoutBypassASilentLeader`.
