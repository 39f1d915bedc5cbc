# The answered part of a pipeline was applied twice

**Found by** an independent model tester of the Redis protocol. The manual had excused it as unrecognizable.

**Symptom.** One SIGTERM during a redis-py pipeline of 200,000 `SET`s revived 100 of 100 keys that another client had deleted.

**Cause.** redis-py reads no reply until it has sent its pipeline, and resends all of it. The node had three faults of its own. It stopped
in the middle of the pipeline. It counted a reply as read once a later command had *started* a second after it, although that command had
been sent long before. And if it closed a connection itself, as after a failure within a long reply, acknowledged replies made that close
look clean.

**Fix.** A pipeline begins with input that arrives when all earlier input is answered.

| Rule | Code |
|---|---|
| Only the start of a pipeline shows that earlier replies were read. | `DeliveryTracker::UpdateReport()` |
| A connection that the node closes with unanswered input is lost, unless it has sent `QUIT`. | `Connection::CloseAfterReplies()` |
| A stopping node finishes each pipeline that has a write, and refuses its rest after 3 s. | `Connection::DrainPipeline()` |

An asynchronous client is never fully answered, so it also counts as finished once the node has waited for its input for 40 ms.

**A regression of the first fix.** An independent model tester of the fix shared one ioredis client among 200 tasks that read and wrote.
Some read always waited for a write, so the node never caught up, and refused its commands after 3 s. The node now starts no command of such
a connection and reads ahead. Without replies, that client stops sending, as redis-py does at the end of its pipeline. What has been read by
then is the rest of the pipeline.

**Two gaps of the first fix.** The same tester sent 1,000,000 writes, and the node exited after a fixed 6 s while redis-py was still reading
its errors. The node now waits while the client progresses. With a busy thread, redis-py sends more slowly than the node answers, so each
piece looked like a pipeline. A redis-py connection that has written is therefore always read to the end of its input first.

**Cost.** A stop takes 0.2 s longer beside redis-py, and up to 45 s beside a long pipeline.
 After a failure, the whole last pipeline is in doubt, not its last two
seconds.

**Left open then.** A half-full guard forgot acknowledged writes, so a [longer pipeline](long-pipeline-is-forgotten.md) was applied twice after a
crash, a broken link, an eviction after 60 s, or a failure within a long reply.

**Tests.** `test_stopping_node_refuses_no_command_of_a_busy_asynchronous_client`,
`test_stopping_node_answers_the_pipeline_in_progress`, `test_stopping_node_waits_for_a_slow_redis_py_client`,
 `test_answered_part_of_a_slow_pipeline_is_remembered` and
`test_write_is_remembered_if_the_node_discards_later_commands`.

## Two bugs of the graceful stop

An independent model tester of the last fix showed both with default settings and one SIGTERM.

| Trigger | Result | Cause | Fix |
|---|---|---|---|
| A redis-py pipeline is still being sent after 3 s. | The node never sent its last refusals, and closed. The resend revived 100 of 100 deleted keys, as in 0.4.0. | Only `Connection::Advance()` writes refusals, and nothing scheduled it when `ShedInput()` consumed a whole read. | Every read that leaves refusals schedules it. |
| The node waits for a pipeline of 1.5 million writes. | Another client's `SET` hung for 20 s, against 1.1 s in 0.4.0. | Drained connections stayed open until the exit. | After 1 s the node stops listening, declines to be a primary, and closes them. |

Closing only the drained connections would not do: a load balancer or a cluster client returns to a port that listens. They close together
with the port, so to their clients it is the exit, and ioredis keeps the order that it keeps there.

The guard now [recognizes the resend](long-pipeline-is-forgotten.md) of a pipeline that outlasts the wait. I kept the wait anyway. It tells the
client exactly which writes have run, and it also protects a client whose resend does not begin with its pipeline.

**Two bugs of that fix.**

| Found by | Result | Cause | Fix |
|---|---|---|---|
| An independent model tester of the fix | Another redis-py client got errors for 42 s instead of hanging. The first script measured only latency, and passed. | The long pipeline used up the memory, so the node gave up finding the end of *every* redis-py pipeline. | It gives up only on a connection that holds or has more input. |
| The simulator | A new connection's `READONLY` was refused. | The poll now went on after the wait had ended, and took a new connection for a pipeline that was 3 s late. | Such a connection has no pipeline. |

**A third, found by reading.** A redis-py client whose own pipeline was refused, and which went on sending without a pause of 200 ms, looked like one slow
pipeline. It got errors until the 45 s had passed. The node now withholds the refusals, which are only a count, until the input has paused for 1 s. It then
sends them and closes, so the client sends its next pipeline to another node. That delays those errors by 1 s, and a client that pauses for longer within its
pipeline resends it. `RefusesNoLaterPipeline` fails without the fix.

**Cost.** A stopping node accepts no new client, native ones included, from 1 s into such a wait.

**Tests.** `StopTest`.

## A paused pipeline looked finished

**Found by** an independent model tester of recorded histories. It was a regression of the early close above.

**Symptom.** redis-py paused for 0.3 s or more between two pieces of a pipeline, during a graceful stop. Its resend revived all deleted keys. A reload that
removed the connection's password did the same, also in 0.4.0.

**Cause.** All input was answered, and the paused client's host acknowledged the replies. So the node's own close counted as clean, and settled every write.

**Fix.** A connection that the node ends is lost, unless it has sent `QUIT`.

**Cost.** As after an exit, an equal write of such a connection's last pipeline gets one `UNKNOWNOUTCOME`.

**Test.** `test_paused_pipeline_is_remembered_if_a_stopping_node_closes_it_early`.
