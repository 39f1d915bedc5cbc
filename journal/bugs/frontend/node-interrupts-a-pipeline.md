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

**Cost.** A stop takes up to 6 s longer beside such a pipeline. After a failure, the whole last pipeline is in doubt, not its last two
seconds.

**Still open.** A half-full guard forgets acknowledged writes, so a longer pipeline is applied twice after a crash, a broken link, an
eviction after 60 s, or a failure within a long reply. A client that sends more slowly than the node answers also looks like several
pipelines.

**Tests.** `test_stopping_node_answers_the_pipeline_in_progress`, `test_answered_part_of_a_slow_pipeline_is_remembered` and
`test_write_is_remembered_if_the_node_discards_later_commands`.
