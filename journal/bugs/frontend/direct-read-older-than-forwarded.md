# A pipelined read was older than an earlier forwarded one

Under overlapping isolations, a simulated pipeline of `GET`s got version 3070 twenty times and then 3055 twice. The writer's replies were in
order, which ruled out the first guess, a late write. Retries in `CommandRouter` were the second wrong guess.

A replica may answer with any state since a request's *arrival*, and commands that wait in the input keep their arrival time. The first twenty
were forwarded and waited for the leader. The others then ran on the receiving node, whose right to answer covered that old time. Each
reply was linearizable by itself, but the pipeline's order was broken. A `GET` behind a forwarded `SET` could miss it in the same way.

A direct read now counts from the connection's last result from another node, if that is later. Only commands that have waited pay for it,
with one more confirmation. The planted bug is `read_precedes_remote_result`.

The first fix also counted a fetch that had sent nothing. Each retry of a stage then moved the time past its confirmation, and the pipeline
never finished. The load generator showed that at once; no unit test combined pipelines, forwarding and confirmations.
