# A write from before a pause of the clocks looked recent

**Found by** an independent model tester who retried earlier bugs on new paths.

**Symptom.** A node was paused for 1.2 s together with its monotonic clock, as a virtual machine is. Its clients resent their `SET`s
elsewhere and deleted the keys. The node resumed, and up to 9 keys existed again.

**Cause.** The leader converts the receiver's times by the clock offset of its latest report. That offset includes the pause, so the client
seemed to have been connected after its own resend.

**Fix.** Each report carries the latest pause that any peer's clock has shown, and the leader sets earlier times back by it. The query
itself has a reading of the leader's clock, so the pause is known even if no heartbeat has been handled yet. One peer suffices here, unlike
for expiry: a false pause causes only a probe or a refusal.

**Rejected.** An offset that the leader has kept from before the pause. It has none if the write is the first from that node.

**Cost.** 16 bytes per query and report. A leader that gets no heartbeats from the receiver relies on another peer having shown the pause
first.

**Test.** `tests/fault/test_frozen_receiver.py`.
