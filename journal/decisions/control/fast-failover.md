# Failing over sooner

## Problem

After a kill, a pause or a cut, updates waited 0.8 to 1 s: 600 ms until a suspicion, overlapped by a lease of 750 ms, and then the reconfiguration. The targets are 0.3 s after a kill, and 0.6 s otherwise.

## Options

| Option | Result |
|---|---|
| Skip the lease wait after a reset or refused connection | Rejected. A firewall sends both for a node that still serves reads. |
| A helper process announces the exit of its node | Rejected on paper. It is a second process with the peer secret, and covers no pause. |
| A lease of 250 ms for all | Rejected. It needs immediate answers, which raised an idle node of 200 from under 20 to 31 KB/s. It would also lapse while cores apply a map, and never hold over a round trip of 225 ms. |
| Each heartbeat asks for 250 or 750 ms | Chosen. The supporter records the later expiry, and says in its answer which it gave. |

A node asks for short leases while it has writes, and has seen no map change and no heartbeat delay above 40 ms for 3 s. Only then does it suspect a peer after 350 ms instead of 600.
A busy host thus keeps the old timeouts. The price is that a failure within 3 s of another event takes as long as before, and that a first pause of 0.3 to 0.4 s in a calm cluster causes a failover.

A refused connection makes a peer a suspect without the timeout. It changes only when the failover starts. A reset alone is no evidence, since the next dial may succeed.

## Wrong guesses

- Acting on a refusal in the next heartbeat round seemed free. But followers cannot begin leaderless reads once a configuration is pending, and in 8 of 72 simulated runs a get then took over 50 ms.
  A refusal now counts after 75 ms, which the lease covers anyway: 0 of 191 runs.
- Random isolations seemed enough to catch `short_support_counts_as_long`. They took 928 seeds, since most faults come within 3 s of another. An outage after a calm period still took 298: a leader
  with an overdue entry answers no read, whatever its lease. In that outage, only the client that loses the leader writes now.

## Results

The slowest update in seconds, on three 1-core nodes at 100 k lookups/s. The versions alternated, on a busy machine with a load average of 95.

| Fault | 0.3.0 | With short leases |
|---|---|---|
| Kill | 0.85, 0.81, 0.81 | 0.39, 0.30, 0.30 |
| Pause | 0.76, 0.87, 0.80 | 0.58, 0.49, 0.46 |

In two runs on an idle machine at 400 k lookups/s, without a baseline, it was 0.30 and 0.28 s after a kill, and 0.44 and 0.45 s after a pause. The slowest lookups took 20 to 22 and 51 ms.
One kill on the busy machine at 1.19 M lookups/s, 90% of the survivors' peak, delayed updates by 0.45 s and lookups by 0.29 s. A cut was not timed.

By construction, 150 to 250 ms of the time after a kill are the lease, and 300 to 400 ms of that after a pause are the timeout. The rest is the reconfiguration, which was not profiled.
