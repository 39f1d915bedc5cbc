# A node's restart corrupted the heap of a multi-threaded client

**Found by** an independent model tester of the clients, who confirmed it with ThreadSanitizer.

**How it showed.** A node was down for over 1.5 s and returned. Processes that shared a client among threads, or used `AsyncClient`, died of SIGSEGV or `double free or corruption` about 3 s later.

**Cause.** The poller calls `epoll_wait()` and `recv()` without the driver's mutex. That was safe under the rule that only a connection's own handler destroys it.
Tunnels broke the rule twice: a submitting thread closes a tunnel once the direct port answers, and one handler can close the probe that a later event of the same poll names.

**Fix.** The rule is gone. A link holds a `ConnectionHandle`, whose reset only marks the connection closed and stops its events. `TcpNetwork` alone destroys it, after the dispatch and under the mutex.
A wrapper object per connection would have kept the interface, but adds a cache miss for each node of a batch.

**Cost.** A socket that another thread closes stays open until the end of the present or next poll, which the close interrupts.

**Tests.** `TcpNetworkTest`.
