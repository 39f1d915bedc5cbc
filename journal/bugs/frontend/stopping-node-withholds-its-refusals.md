# A stopping node never sent its refusals to redis-py

**Found by** repeating the tests on busy processors. `test_stopping_node_waits_for_a_slow_redis_py_client` failed once, and then in 7 of 24 runs with 12 clusters and 8 busy loops on 6 processors.

**How it showed.** The client got the replies of the writes that had run, but none of its 499,000 refusals. The node exited 3 s later. redis-py would then resend the pipeline, and get `UNKNOWNOUTCOME` instead of exact answers.

**Cause.** A regression of [withholding the refusals](node-interrupts-a-pipeline.md) until the input has paused. That rule required `is_awaiting_input_`, which only the processing of input sets. A slice that consumes the last
command and then yields leaves it false, and no later input corrects it. A trace of the seven failures showed that flag false on an otherwise idle connection.

**Fix.** The rule asks the connection's buffers whether any input is left. It has no cost.

**A wrong guess.** I first suspected that the node had shut its output down between two groups of refusals. `HasOperations()` prevents that.

**What remains.** At about twice that load, 5 of 22 runs failed in other ways, apparently because the test's own pauses of 20 ms had grown until the node took its pipeline for finished. I did not trace those.

**Tests.** `StopTest.SendsTheRefusalsIfThePipelineEndsWithAFullSlice` fails without the fix. With it, the test above passed 36 of 36 runs with 12 clusters beside a compiler.
