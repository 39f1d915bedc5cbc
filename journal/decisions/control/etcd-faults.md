# An etcd that is slow, full, rebuilt or on one host

## Slow

Every call timed out after a fixed 250 ms. With 270 ms of latency, a killed node's slots stayed unavailable and it could
not register again, for as long as the delay lasted.

| Option | Verdict |
|---|---|
| A longer fixed timeout | Every failover that meets a dead etcd member pays it. |
| Double the timeout after each failure | Not built. An outage also raises it: after 1.5 s without etcd, the sum 250 + 500 + 1,000 ms already misses the 2.2 s that `ControllerFailsTogetherWithTheEtcdLeader` allows. |
| Send duplicates to other members, and take the first reply | Not built. It multiplies the load of an etcd that is slow from overload, and a duplicate commit reports a conflict with itself. |
| Fail the call, but keep its transfer open, and set the timeout to twice the measured latency | Chosen. An outage gives no reply, so it changes nothing. A step in latency costs one round trip. |

Failover of five simulated agents, without leases. The latency rises at the moment of the kill.

| Round trip, s | The controller dies, s | Another node dies, s |
|---|---|---|
| 0.27 | 2.15 | 1.61 |
| 1 | 4.96 | 5.16 |
| 5 | 23.2 | 18.2 |

Reading the code showed a second fault. One failed poll made the controller's state `unreachable` until its next poll,
up to 7.5 s later at 200 nodes, and it gives up its role after 1 s. It now polls again after 100 ms.

## Full

etcd serves reads during its NOSPACE alarm, and any read set the state to `available`. `/restartable` said yes, the
restarted node could not register, and the controller logged 589 lines per second.

| Option | Verdict |
|---|---|
| Only a write clears the failure of a write | Kept, but not enough: an idle cluster never writes. |
| The controller writes a key, and tells the other nodes | It needs a new message, and each write is a revision that fills an etcd without compaction. |
| Read the alarm list | It covers one cause only. |
| Each poll sends a put whose condition is false | Chosen. etcd charges a transaction for its puts before it evaluates the condition, and replicates it, but stores no revision. |

The price is one entry in etcd's log per poll: one per node and second, and at most 40 per second. Only 3.4.23 was run.

## Rebuilt

A simple token contains a Raft index, for which a rebuilt etcd waits instead of refusing the token. The client now drops
its token after every failed call, except a refusal for space. The next call pays for one login.

## On one host

Counting three distinct hosts is the wrong test: four members on three hosts lose their quorum with the host that has
two. The check subtracts each host's members from the voters that have started. Peer URLs alone do not show that a
cluster is local, because a single member keeps the default `localhost:2380` while it serves remote clients. The exemption
therefore also needs the client URLs, the endpoints and the nodes' addresses to be on loopback.
