# `requires_grad_(False)` did not freeze the rows

**Found by** an independent model tester of connectors, as a lead.

**Cause.** `Module.requires_grad_()` sets the flag of each parameter, and the module has none. It calls no method or hook of a submodule.

**First fix.** The module overrode the method. That missed a parent's call, which is the usual one.

**Fix.** Importing `slotkv.torch` wraps `torch.nn.Module.requires_grad_`, which then also visits each `EmbeddingBag` below its receiver. A model without one behaves as before.
An independent model tester of that fix reloaded the module, after which the wrapper called itself. It now keeps the original in a closure.

**Tried and rejected: an empty parameter.** It receives the flag, also from a loop over `parameters()`. With PyTorch 2.13, an Adam state that was saved without it no longer loaded,
and `DistributedDataParallel` failed at the second step, because the parameter got no gradient. A zero gradient would cure the second only for a module that runs in every step and is not frozen by `learning_rate`.

**Limit.** A loop over `parameters()` still sees no rows, like `torch.optim`. The manual says so.

**Tests.** `test_requires_grad_freezes_the_rows` and `test_requires_grad_of_a_parent_freezes_the_rows`.
