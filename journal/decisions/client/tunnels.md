# Reaching a node whose client port does not answer

## Problem

If a firewall dropped only the clients' packets to one node, its slots were unavailable until an operator stopped it. The node answered all heartbeats, and could measure no delay.

## Options

| Option | Result |
|---|---|
| Peers probe each other's client ports | Rejected on paper. Peers may well reach the port, as they do in the test. |
| Clients report the node, and the controller suspends it | Rejected on paper. One client with a bad route could move the leaderships of all. |
| Another node forwards each item, as for RESP | Rejected on paper. Scans, streams, row updates and clock claims would each need a second path and a safety argument. |
| Another node relays the connection's bytes to the peer port | Chosen. To both ends it is a slower connection, so it adds no rule of consistency and no planted bug. |

The relay and the target each check the password. A tunnel carries no RESP, because the resend guard trusts TCP's acknowledgements, which would come from the relay.

## Wrong guess

I first used a tunnel only within 3 s of a direct attempt, so that a restarted node would be tried directly. A client with rare calls would then never have used one.
A needless tunnel now ends with its first probe.

## Results

With a client port blocked for 6 s at a time, 400 simulated runs opened 3,461 tunnels, and none failed. Dropped packets delay a client's first call by 2 s, its timeout for a silent connection.
The latency of a tunnel was not measured.
