# `requires_grad_(False)` did not freeze the rows

**Found by** an independent model tester of connectors, as a lead.

**Cause.** `Module.requires_grad_()` sets the flag of each parameter, and the module has none.

**Fix.** The module overrides the method.

**Still open.** A parent's `requires_grad_(False)` iterates over `parameters()` and calls no method of its children, so the module cannot see it. An empty parameter would receive the flag, but it changes `state_dict()` and the size of every optimizer's parameter group, so saved training states would no longer load, and `DistributedDataParallel` would await its gradient. That was reasoned, not tried.

**Tests.** `test_requires_grad_freezes_the_rows`; `test_requires_grad_of_a_parent_freezes_the_rows` is expected to fail.
