# An unused output failed `backward()`

**Found by** an independent model tester of the connectors, under `DistributedDataParallel(find_unused_parameters=True)`: `'NoneType' object has no attribute 'detach'`.

**Cause.** PyTorch calls a tensor's hook with `None` for an undefined gradient.

**Fix.** Such a call takes no step.

**Test.** `test_call_without_a_gradient_takes_no_step`.
