# A target that the map's nodes lack aborted the controller

**Found by** `fuzz_control_message`, after about a million inputs of a five-minute run. The ten seconds that CI gives it had passed twice.

**Cause.** The [early repair of a last voter](last-voter-awaits-repair-delay.md) looked up the failure time of each target that is not up. Only the map's
nodes have one, and the decoder accepts a target that is not among them. No running cluster was seen to produce such a map.

**Fix.** `RetargetStoppedSlots` skips such a target.

**Test.** `tests/fuzz/control_message/unknown_target.input`, which every run of the fuzzer replays.
