# A controller that heard none of its peers kept its role

**Found by** the simulator, in one of 60,000 seeds: 43956 at `14e9cd5`. A conditional put had an unknown outcome after 4 s.

**How it showed.** Of six nodes, the controller received nothing from four. It led a slot, which stopped. The map did not change at all, and would not have until
the partition ended; the condition of the put was incidental.

**Cause.** The four were exactly the controller's peers. The sixth node had no replicas. It watched the controller as a neighbor with data, which the controller does not do in return.
The controller answered its heartbeats as a working controller, so the others relayed their reports through that node instead of taking over. But a controller that
hears no peer runs no step, because nobody confirms its map. So it received four reports of its own failure every 100 ms, and ignored them.

**Fix.** A controller claims to be working only while it hears a peer, which is the condition of its steps. It already did so for etcd. The others then take over as after any failure.

**Rejected.** Letting it act on relayed reports: it would change a map that no peer has confirmed, which is the guard against a restored etcd.

**Test.** `DisconnectedControllerTest.IsReplacedAlthoughAnotherNodeHearsIt`. My first version had eight nodes and passed without the fix, since one of them had no relay among its peers and took over. The seed passes too.
