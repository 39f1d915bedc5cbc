# One rebooted leader delayed expiry

**Symptom.** Seed 227 of `etcd_fork` returned a key 12 s after its expiry, although two of its three voters had never restarted. The simulator
found it once it allowed only the documented delays, instead of 11 s after any reboot.

**Cause.** The isolated leader appended three entries that no follower received, and lost power. It returned before the seal was complete,
with the highest log. The new leader adopted that log, and may take a clock only from a replica that has all of its stamped entries:
2.3 s from the rebooted node, against its own 15.1 s.

**Fix.** If the voters that have kept running hold every commit, the seal ignores a restarted node's log, as if its answer had come late.
Taking the higher clock instead could expire the adopted entries early. If two voters have restarted, their logs are needed, and the delay remains.
