# Does the rate per node hold on 48 machines?

## Question

Release 0.3.0 kept [52% of its rate per node](separate-machines-0.3.0.md) from 3 to 48 machines. Does it stay at 85% with the
[ring](../../decisions/control/replica-ring.md), and how much of any loss does bare TCP have too?

One machine cannot tell. Its 48 nodes share the processors, and its network has no cost per packet outside them. It did show the messages:
3 s of 48,000 lookups/s and 16,000 updates/s took 330,000 TCP segments before the ring and 227,000 with it, against 39,000 on three nodes (one run each, on a
busy machine, including heartbeats, and with 56,000, 38,000 and 49,000 updates). The smallest cluster that answers the question is that of the earlier run: 48 servers and 16 clients.
