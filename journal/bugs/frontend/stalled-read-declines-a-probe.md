# `SET NX` before a `GET` was refused

**Found by** an independent model tester of the Redis protocol.

**Symptom.** Two clients took turns with the pipeline `SET lock 1 NX`, `GET lock`. Half of the `SET`s got `UNKNOWNOUTCOME` after 1.5 s.

**Cause.** A write whose reply type can change is not probed in the middle of a long pipeline, since a failed probe closes the connection.
The `GET` had stalled behind the write, which counted as more input, and any write of the last second counted as part of the pipeline.

**Fix.** The probe is declined only if the [pipeline](node-interrupts-a-pipeline.md) has an earlier write, and input is incomplete or
unread.

**Tests.** `test_conditional_write_before_a_read_is_not_refused`. `test_condition_behind_unread_replies_is_refused_if_its_key_expires` now
sends its earlier write in the same pipeline.
