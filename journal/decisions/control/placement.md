# Placement and the size of the map

## Problem

Balance within 10%, three racks per slot, about 32 partners per node, little movement, and few ranges.
The goals conflict: adding 2 nodes to 200 takes 2.4 replicas from each old node if balance is exact,
which would give a new node about 200 partners.

## Choice

Each node leads four ranges, whose followers are the nodes furthest below their shares. Above 33 nodes,
a node may deviate by 7%, and no smaller piece is moved if it can be avoided. Leaders are balanced
afterwards along augmenting paths, which moves no data.

Copysets come from this greedy fill, not from permutations as first planned, so
that first placement, drain and repair are one procedure.

| Nodes, racks | Most partners | Ranges | After adding 2 nodes |
|---|---|---|---|
| 48, 8 | 22 | 203 | 25 partners, 264 ranges |
| 200, 10 | 29 | 862 | 30 partners, 933 ranges |
| 1,000, 25 | 28 | 4,165 | 33 partners, 4,221 ranges |

The first placement took 7 ms for 200 nodes and 96 ms for 1,000, on a busy machine.

## What failed

- Breaking ties by a hash left small clusters with uneven pairs: draining one of 5 nodes left another
  13% below its share. Preferring the node that shares the fewest slots fixed that, but raised the
  partners of 200 nodes from 30 to 51. Small clusters now use that rule and large ones the hash.
- The shortest augmenting path kept passing through one-slot ranges and split more of them: going from
  3 to 6 nodes took 492 ms, and from 5 to 6 gave 252 ranges. Trying long ranges first was not enough
  (427 ranges from 4 to 5 nodes), because donors with a fractional surplus passed single slots back and
  forth. Requiring the same size of the donor gave 16 and 27 ranges, in under 1 ms.
- Epochs fragment the map too. Two cores report their slots interleaved, and promoting learners every
  100 ms left a 3-node map of 83 to 141 KB after 4 of 11 rejoins. Waiting up to 2 s for the whole range
  left at most 497 bytes in 11 rejoins. A copy that takes longer than that still fragments its range,
  until the range is next reconfigured as a whole. The bound is 16,384 ranges. See
  [migration.md](../replication/migration.md) for the later rule.

The first placement has since become [a ring](replica-ring.md). Repairs, drains and small rebalances still work as above.
