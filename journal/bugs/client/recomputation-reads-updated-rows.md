# Activation checkpointing and tracing gave `EmbeddingBag` the wrong rows

**Found by** an independent model tester of connectors. Under `torch.utils.checkpoint`, a dense layer's gradient had a relative error of 0.66 to 0.94. A traced module returned its example's rows for every input.

**Cause.** PyTorch calls `forward()` again during `backward()`, and the module read the table again. By then its own step, or another trainer's, had changed the rows. A trace records the rows as a constant.

**Fix.** `forward()` raises inside a backward pass and under a trace, and says to pass its result into the checkpoint.

**Rejected.**

- Starting the updates at the end of the pass is not enough: other trainers still change the rows.
- Remembering each call's rows for its recomputation. A recomputation has only its input to find them by. With two micro-batches of equal input in flight and a step between them, that is a guess. The reentrant variant also runs its first call without a graph, so nothing tells when to free the rows.
- Remembering only a digest has the same ambiguity.

**Cost.** A program that checkpoints a lookup must move it out, also if nobody changes the table. For a trained module that costs little memory, since the graph holds the rows anyway.

**Tests.** `test_lookup_is_refused_only_inside_an_activation_checkpoint` and `test_tracing_is_refused`.
