# Busy trainers got unknown outcomes without a fault

**Found by** an independent model tester of the connectors.

**How it showed.** 24 clients each sent batches of 8 MiB to three nodes of 128 MiB. About half of the calls raised `UnknownOutcomeError` long before their timeout, after some 180 reconnections.

**Cause.** A node pauses writers in turn, and then reads no probe either. After 2 s of silence the client closed the connection, and sent its writes again as retries. The other writers had meanwhile displaced the request IDs of that time.

**Fix.** A node sends `kKeepAlive` every 400 ms on a connection that it has paused, if the client's `kHello` asks for that.
The first version started the timer only for a stall within a request, and changed nothing: most connections wait for the memory of their next one.
The acknowledgements of TCP cannot replace it: probes of a closed window back off to minutes, and a proxy answers them for a dead node.

**What remains.** On starved processors, a node that lacks memory still closes a client that sends nothing for 400 ms within a request. One run had 33 such reconnections, and no failed call.

**Cost.** One timer for each connection that has been paused. The batch protocol has a new flag and frame.

**Tests.** `LimitsTest.PausedConnectionGetsKeepAliveFrames` and `CoreTest.KeepAliveFramesKeepASilentConnectionOpen`.
