# One node's short stalls kept a healthy node down

**Found by** an independent model tester of overload and faults. Node 2 stalled for 0.38 s every 1.5 s. Node 4 paused once, and was still down 60 s later.

**Cause.** A node rejoins only after up to 6.4 s without a gap, and any peer's answer that was 350 ms late counted as one. A peer is marked down only after 600 ms, so nothing ended those gaps.

**Fix.** One late peer is a gap only from 800 ms on, by when the others have reported it if the fault is its own. Two late peers are a gap as before, which is how a node's own lossy link shows.

**Remains.** Two peers that stall together still delay a rejoin.

**Test.** `RejoinDelayTest.StallsOfOnePeerDoNotKeepANodeDown`.
