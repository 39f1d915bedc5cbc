# Cost and independent checks of the new safety designs

Forwarding, the resend guard, slot time, map confirmation, the nodes' catalog and clock witnesses replaced their predecessors together.

## Cost

`python3 -m benchmarks metric CASE --size-divisor 4 --trial-seconds 2` on an idle 32-vCPU VM, alternately, in the order of the runs.

| | dfcd1bf | db28ec5 |
|---|---|---|
| `operation_cost`: busy us per update | 10.1, 10.1, 10.3 | 10.2, 9.5, 11.1 |
| Its peak, k keys/s per core | 809, 765, 800 | 924, 822, 863 |
| `single_get`: p50, us | 17.5, 13.4, 17.5 | 23.6, 21.6, 24.1 |

Nothing in these changes should raise the peak, so it counts as unchanged. The single get now asks a second node for its clock, which probably
explains its 6 us. No change was measured by itself, db28ec5 precedes the last fixes, and the bounded rate was not measured.

## Finds of two independent model testers

They had the documents and the code. All eleven wrong results came from directed tests, within an hour of the designs passing the simulator.

| Design | Find | State |
|---|---|---|
| Resend guard | A delayed forwarded write ran after 8,000 others had displaced its resend. | Fixed |
| | A second attempt ran after the third had been refused. | Fixed |
| | A 5 MB pipeline at a paused node, on a new connection, revived 251 keys. | Fixed |
| | Without a fault, 74% of equal writes were refused, since connections moved between cores. | Fixed |
| | A closed socket retransmitted its write after the link had healed. | Fixed for small writes; open for 1 MB |
| | A 5 MB pipeline at a paused node, on an established connection, revived 53 keys. | Open |
| Slot time | A pause between two readings of the clock shortened a time to live by up to 881 ms. | Fixed |
| Catalog | A new table adopted copied or restored rows. | Fixed |
| | An abandoned restore kept its token, and overwrote 1,956 of 2,000 puts. | Fixed |
| | After an upgrade, one part of an import replaced another with equal paths. | [Fixed](../../bugs/tables/imports-share-a-path.md) |
| Pinned passwords | Nodes that inherit another cluster's pinned password accept its clients. | Fixed for `--cluster-id` |

The guard's design considered a resend that follows its first attempt. Five of its six finds are the reverse order.

| Recorded history under faults | Operations | Result |
|---|---|---|
| db28ec5 | 193,833 | Passed |
| 4249ded | 308,041 | Late expiry in 32 groups, after simulated reboots of all nodes; passed with 40 s allowed |
| 72ae7c8 | 827,420 | Undecided after 6 minutes, and so a failure. At its end, 23% of the RESP writes got `UNKNOWNOUTCOME`; the guard's summary of a lost connection is the suspect. |
| 2fb6f75 | 460,610 | Passed |

These checks allowed a key to expire 1 s late, and an absolute time to end 250 ms early.

## Changed tests

A model that had written none of them compared every changed test with its predecessor: 14 groups were as strict, 29 justified by the new behavior, and 13 weaker.
Their authors had not listed four of the 13. Ten were repaired, and showed no bug in the product. These remain weaker:

- The simulator allows 11 s of late expiry for most faults, instead of 3 ms.
- The recorder allows 500 ms of late expiry without a fault, instead of 2 to 3 ms.
- The simulator's RESP client accepts redirects in both topologies.

Two tests were flaky. In one, a map that was committed after the backup of etcd let the stale nodes detect the rollback. In the other, a random write after a
crash equalled one before it, and the guard refused it.

## Memory of the smallest node (open)

Two tests that passed at dfcd1bf now fail at times, and are marked as a known bug. In five runs each, a node of 64 MiB peaked at 61.4 to 64.1 MiB beside a fleet's
connections, and at 60.3 to 63.2 MiB for a maximal `MGET`. Other runs reached 64.3 and 64.2. Which of the new components took the margin has not been measured.
