# The real-process fault harness

## Problem

The simulator cannot show that io_uring, TCP, etcd and the programs around the nodes keep the
promises. That needs real processes, observed only through clients.

## Partitions

| Option | Result |
|---|---|
| One namespace and address per node | Not built. It needs a second launcher beside `slotkv local`, and secrets. |
| A TCP proxy per link | Not built. It acknowledges packets, so it cannot imitate silence. |
| **One namespace, a group ID per node, connection marks** | Chosen. nftables identifies both ends of a loopback connection, and the launcher is unchanged. |

## No assertions about speed in the short tests

A fault is undone only after a client has read and written across all slots. A cluster that does not
fail over therefore times out, however slow the machine is. Only the long run and the benchmark
have limits in seconds. The recorded native clients are open loop: a blocking client would wait at
the first unavailable slot and miss the others.

## Does it detect anything?

The first version passed at once, which proves nothing. I built the programs with one planted bug
active at a time.

| Planted bug | First version | Cause | Now caught by |
|---|---|---|---|
| `acknowledge_at_one_replica` | Caught: 314 keys with violations | | `test_partitions` |
| `copy_misses_concurrent_writes` | Caught by the main job | | `test_membership_changes` |
| `skip_lease_check` | **Missed** | A leader cut off from its peers learned of its successor from etcd; one cut off from everything had no readers. | A partition from peers and etcd that clients can cross |
| `retry_without_deduplication` | **Missed** | A kill loses few replies. | `test_resend.py` |

My first guess for the last bug was to drop each node's replies for a second under load. That missed
it too. Probably a duplicate on a hot key is overwritten by the queued writes behind it before any read,
and a cold key has no second write in between. The scripted test catches it. The random fault stays,
since it exercises resends.

## A wrong test

The first `force-recover` test expected all 16,384 slots to stop after two of three disks were
emptied. It passed by a race and failed under ASan: the 5,461 slots that the survivor led recover by
themselves, safely, since a leader holds every committed entry. The test now expects exactly the other
slots to stop, and checks a key of each leader.
