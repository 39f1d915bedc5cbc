# A failed resend was known only to its leader

An independent test delayed the first attempt of `SET lock mine NX`. The client resent it and got null, the lock was deleted, and the leader was killed.
The first attempt then arrived and took the lock. `IFEQ`, `DELIFEQ`, `GETDEL`, `MSETNX` and `EXPIRE` did the same, in 10 of 150 trials.

With `read_mode = "lease"`, a failed condition outside a pipeline was answered like a read, so no follower had it in `RecentWrites`.
The fault tests ran in a virtual machine, where another mode is the default.

| Option | Cost |
|---|---|
| A new leader treats all earlier time as forgotten | Every connection that was silent across a failover needs a probe, and a client that reads no replies cannot be probed. |
| Log every RESP write that has no effect | A failed condition takes a commit in `lease` mode too. It deletes the flag for pipelined writes. Chosen. |
