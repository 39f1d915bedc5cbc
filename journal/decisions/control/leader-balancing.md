# Moving leaders off an overloaded node

## Problem

Placement balances slot counts. If the busy slots share a leader, that node saturates while their
followers idle. A leader transfer moves no data, so the controller can spread them. It must not flap,
and `rebalance` must not move them back.

## Counting the load

| Option | Verdict |
|---|---|
| A shared counter per slot | Rejected: a read would write a shared cache line, the hottest one for a hot slot. |
| A counter per core and slot, for every key | Rejected on paper: one more cache line per lookup. |
| The same for one key in 32, at a random stride | Chosen. An unsampled batch costs one subtraction. A fixed stride would resonate with batches of a fixed order. |

A node that has traffic sends its 256 busiest slots to the controller once per second.

## Keeping a rebalance from undoing a move

`rebalance` is a function of the map, and runs on any node.

| Option | Verdict |
|---|---|
| A "pinned" flag in the map | Rejected: release 0.1.0 refuses a map with another field, and the flag would need an expiry. |
| Run `rebalance` on the controller, which knows the load | Rejected: the knowledge is lost with each change of controller. |
| Move as many idle slots the other way | Chosen. Leader counts stay balanced, so a rebalance has nothing to do. |

## Rules against flapping

- The node is at least 50% busy and has 1.3 times the mean load per core, for 3 s.
- After a move the receiver has at most 95% of the donor's former load. So one slot that overloads any
  node stays, and the other busy slots leave its node.
- A slot that has moved stays for 60 s, and both nodes wait 3 s for fresh reports.
- A slot below 0.5% of its node's load stays. Load that is spread evenly over thousands of one node's
  slots is therefore not moved; `move-slots` does that in one range.
- Once exchanges have added 512 ranges, each round gives idle fragments back to their neighbors.

## What failed

The first version asked an idle follower for its load only when it had no report. That report expired
after 2.5 s, the overloaded node was then its own mean, and the 3 s never elapsed. Idle followers are
now asked on every report of a busy node. A node without a report is not assumed idle, since a node of
release 0.1.0 never reports.

The first measurement had 60 hot keys in batches of 20, with servers and generator on one 8-vCPU
machine. The busiest node's share fell from 85% to 35 or 36%, but the rate did not rise: 2.95, 3.56 and
3.98 M lookups/s without balancing, and 2.84, 3.58 and 3.23 M with it. That machine had 11 busy threads,
and every batch reached all three nodes either way. [docs/performance.md](../../../docs/performance.md) has the later
figure.
