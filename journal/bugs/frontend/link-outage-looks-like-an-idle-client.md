# A stalled link ended a slow pipeline

**Found by** an independent model tester of recorded histories.

**Symptom.** redis-py sent 1,500 `SET`s with 10 ms between its socket writes. A proxy forwarded nothing for 3 s, and reset the connection. The resend revived 24 to 27 of 100 deleted keys, in 4 of 4 runs.

**Cause, by reading.** After 1 s without input and with all replies acknowledged, `PipelineHistory` reports only the last piece as a pipeline. A stalled link looks the same. That rule was added because a graceful restart otherwise refused 2,984 of 3,000 new writes of an idle client. The code before it passed this case, and the code before any pipeline was tracked failed even without the outage.

**Not tried.** For redis-py, keep the long starts if the last piece exceeds its buffer cutoff of 6,000 bytes, which marks a chunk of a longer pipeline. Removing the rule would also end the wrong answer, at the price of those refusals; the right answer should win unless the first option gives both.

**Fix.** A [filter of all writes](resend-from-an-untracked-start.md) ignores that rule.

**Test.** `test_resend_of_a_second_slow_pipeline_revives_no_key[reset_when_idle]`.
