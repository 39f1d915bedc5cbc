# A long pipeline made its own writes suspect

An independent test sent one redis-py pipeline of 50,000 distinct `SET`s of 512 bytes to an idle cluster. It took 33 s, and 7,500 writes got `UNAVAILABLE`.
redis-py reads nothing until it has sent everything, so after about 128 KB of replies its receive window is zero, and the node has no
[proof that it is still connected](../../decisions/frontend/late-pipeline-probe.md). The pipeline then pushed its own writes out of `RecentWrites`. That made each later
write a possible late attempt, which awaited a probe that could not be sent.

| Option | Result |
|---|---|
| A fresh segment with a window of zero proves an open socket, since a close with unread input resets | 100,000 writes took 5.4 s without an error on a busy machine. With 600,000 one-byte values, 2,888 still failed, because segments arrive too rarely. It is also unsound: the kernel dates a segment by its arrival, and a link can delay it beyond the client's timeout. Rejected. |
| Buffer the input until the client starts to read | Helps only up to the clients' memory budget, and this pipeline has 27 MB. Not built. |
| Count only forgotten writes of other connections of the same address | Exact, since only those can be a resend. It takes 4.6 KB per core, for 64 groups of addresses. Chosen. |

I first expected the zero window to be the general fix. Two such pipelines from one address still make each other suspect, so the node [buffers their input](unread-reply-stalls-writes.md).
