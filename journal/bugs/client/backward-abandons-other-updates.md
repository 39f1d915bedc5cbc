# A failed `backward()` left the other tables' updates in flight

**Found by** an independent model tester of training. One table got a NaN gradient, and the other table's next call missed its own step in 10 of 10 rounds.

**Cause.** Each update started in its gradient hook, and queued its own wait as a final callback. PyTorch stops at the first callback that raises, and runs none if a node of the graph raises.

**Fix.** The hooks only collect the steps. Final callbacks start them all, await them all, and raise an unknown outcome before another failed request, and that before an invalid gradient. A pass that fails earlier has started nothing. Each callback queues the next phase of its step, so the queue's order separates the phases. A first version grouped the steps by the ID of the graph task, which [PyTorch 1.13 lacks](make-fx-records-rows.md).

**Rejected.** Keeping the early start, and letting the next `forward()` await and report leftovers. A `take_cut()` after the exception could still divide the step, and the error would surface in an unrelated call.

**A regression.** An independent model tester of the fix found that compiled autograd never runs the final callback, so `backward()` returned without any step. Before, Dynamo had happened to refuse the call. The hook now raises there (`test_compiled_autograd_is_refused`).

**Cost.** Updates overlap each other, but no longer the rest of the backward pass. Lookups are usually the first layer, so little of it is left. Not measured.

**Tests.** `test_failed_backward_awaits_the_other_updates`, `test_invalid_gradient_does_not_hide_a_failed_request` and `test_backward_that_fails_in_another_layer_takes_no_step`.
