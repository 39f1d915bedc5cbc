# `make_fx` recorded the rows of `EmbeddingBag` as constants

**Found by** an independent model tester of connectors, as a lead.

**How it showed.** The graph returned the rows of its example for every input.

**Cause.** The module refused only `torch.jit.trace`. `make_fx` traces real tensors by a dispatch mode, which does not see the lookup.

**Fix.** The module also raises under a proxy mode. The test of the other tracers showed that `torch.compile` failed with an `AssertionError` in the client's NumPy code. `forward` and `prefetch` now run outside the compiled graph.

**Cost.** Importing `slotkv.torch` imports TorchDynamo, as creating any `torch.optim` optimizer does.

**Tests.** `test_make_fx_is_refused`, `test_export_is_refused` and `test_compiled_module_reads_the_present_rows_of_each_input`.
