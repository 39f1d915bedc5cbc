# `make_fx` recorded the rows of `EmbeddingBag` as constants

**Found by** an independent model tester of connectors, as a lead.

**How it showed.** The graph returned the rows of its example for every input.

**Cause.** The module refused only `torch.jit.trace`. `make_fx` traces real tensors by a dispatch mode, which does not see the lookup.

**Fix.** The module also raises under a proxy mode. The test of the other tracers showed that `torch.compile` failed with an `AssertionError` in the client's NumPy code. `forward` and `prefetch` now run outside the compiled graph.

An independent model tester of that fix could no longer import the module with Debian's PyTorch 1.13, which lacks both functions that it used. They are optional now. So is the ID of the backward pass, without which every call had failed there since the fix of [failed passes](backward-abandons-other-updates.md).
Grouping the steps by thread instead applied those of a failed pass in the next one. The order of the pass's final callbacks now groups them, in every version. No test environment has that version, so it was checked with the tests of this module once.

**Direct calls.** `table.get_rows` inside `torch.compile` raises the same `AssertionError`, with tensors, arrays, lists and `out`. It returns no wrong row, and no document had promised it. Excluding every method would add a wrapper to each call of
every client, so the manual names `torch.compiler.disable` instead (`test_compiled_function_reads_the_present_rows_through_an_excluded_call`).

**Cost.** Importing `slotkv.torch` imports TorchDynamo, as creating any `torch.optim` optimizer does.

**Tests.** `test_make_fx_is_refused`, `test_export_is_refused` and `test_compiled_module_reads_the_present_rows_of_each_input`.
