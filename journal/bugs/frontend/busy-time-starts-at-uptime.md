# A core's busy time started at the machine's uptime

**Found by** an independent model tester.

**Symptom.** A node that had run for under a second reported a `busy_us` of 2,816 s.

**Cause.** The scheduler measured its first poll from the zero of the monotonic clock.

**Fix.** The loop reads the clock when it starts. It costs nothing.

**Test.** `test_busy_time_excludes_the_time_before_the_start` in `tests/integration/test_request_limits.py`.
