"""EmbeddingBag gives the results of PyTorch's module, or raises."""

import sys
import threading
import tracemalloc

import numpy as np
import pytest
import torch
from torch.fx.experimental.proxy_tensor import make_fx
from torch.utils.checkpoint import checkpoint

import slotkv
import slotkv.torch

INPUT = torch.tensor([[1]])


def create_module(client, **options):
    """Returns a module whose absent rows are 0, and fall by 1 in each take_step()."""
    table = client.create_version("table", "float32", 1, optimizer=slotkv.Sgd())
    return slotkv.torch.EmbeddingBag(table, **{"learning_rate": 1, "mode": "sum"} | options)


def take_step(module, input=INPUT):
    module(input).sum().backward()


def read_row(module, row_id=1):
    return module.table.get_rows([row_id])[0].item()


def wrap_updates(monkeypatch, before_update):
    apply_gradients = slotkv.Table.apply_gradients

    def apply_wrapped_gradients(table, *arguments):
        before_update(table)
        apply_gradients(table, *arguments)

    monkeypatch.setattr(slotkv.Table, "apply_gradients", apply_wrapped_gradients)


def prefetch_and_wait(module):
    module.prefetch(INPUT)
    module._prefetches[-1].lookup.result()


def test_prefetch_that_starts_during_an_update_sees_it(client, monkeypatch):
    module = create_module(client)
    wrap_updates(monkeypatch, lambda _: prefetch_and_wait(module))
    take_step(module)
    assert module(INPUT).item() == -1


def test_prefetch_sees_the_update_of_another_module_of_its_table(client):
    module = create_module(client)
    prefetch_and_wait(module)
    table = client.open_table(f"table@{module.table.version}")
    take_step(slotkv.torch.EmbeddingBag(table, learning_rate=1))
    assert module(INPUT).item() == -1


def test_unused_prefetch_retains_no_memory_per_step(client):
    module = create_module(client)
    input = torch.arange(100, 4100).reshape(-1, 1)
    module.prefetch(INPUT)
    take_step(module, input)
    tracemalloc.start()
    try:
        for _ in range(20):
            take_step(module, input)
        retained_bytes = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert retained_bytes < 5 * input.nbytes


@pytest.mark.parametrize("is_invalid_first", [False, True])
def test_failed_backward_awaits_the_other_updates(client, monkeypatch, is_invalid_first):
    valid, invalid = create_module(client), create_module(client)
    has_returned = threading.Event()
    # If backward() does not wait, the valid update starts only after the assertion.
    wrap_updates(monkeypatch, lambda table: table is valid.table and has_returned.wait(0.3))
    factors = {invalid: torch.nan, valid: 1} if is_invalid_first else {valid: 1, invalid: torch.nan}
    with pytest.raises(ValueError, match="finite"):
        sum(module(INPUT).sum() * factor for module, factor in factors.items()).backward()
    row = read_row(valid)
    has_returned.set()
    assert row == -1


@pytest.mark.parametrize("is_invalid_first", [False, True])
def test_invalid_gradient_does_not_hide_a_failed_request(client, is_invalid_first):
    dropped, invalid = create_module(client), create_module(client)
    modules = (invalid, dropped) if is_invalid_first else (dropped, invalid)
    loss = sum(module(INPUT).sum() * (torch.nan if module is invalid else 1) for module in modules)
    client.drop_version(dropped.table)
    with pytest.raises(slotkv.TableDroppedError):
        loss.backward()


def test_backward_that_fails_in_another_layer_takes_no_step(client):
    module = create_module(client)
    dense = torch.ones(1, requires_grad=True) * 2
    dense.register_hook(lambda _: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        (dense.sum() + module(INPUT).sum()).backward()
    take_step(module)
    assert read_row(module) == -1


@pytest.mark.parametrize("padding_idx, padding_id, other_id", [
    (2**64 - 1, -1, 5), (np.uint64(2**62 + 1), 2**62 + 1, 2**62), (-1, -1, 5)])
def test_padding_idx_is_converted_like_an_id(client, padding_idx, padding_id, other_id):
    module = create_module(client, mode="mean", padding_idx=padding_idx)
    module.table.put_rows([other_id], [[10]])
    output = module(torch.tensor([[other_id, padding_id]]))
    assert output.item() == 10
    output.sum().backward()
    assert (read_row(module, other_id), read_row(module, padding_id)) == (9, 0)


@pytest.mark.parametrize("use_reentrant", [False, True])
def test_lookup_is_refused_only_inside_an_activation_checkpoint(client, use_reentrant):
    module = create_module(client)
    factor = torch.ones(1, requires_grad=True)
    loss = checkpoint(lambda factor: module(INPUT) * factor, factor, use_reentrant=use_reentrant)
    with pytest.raises(RuntimeError, match="call it outside checkpoint"):
        loss.sum().backward()
    checkpoint(torch.mul, module(INPUT), factor, use_reentrant=use_reentrant).sum().backward()
    assert read_row(module) == -1


@pytest.mark.filterwarnings("ignore")
def test_tracing_is_refused(client):
    with pytest.raises(RuntimeError, match="cannot be traced"):
        torch.jit.trace(create_module(client), INPUT)


@pytest.mark.parametrize("pre_dispatch", [False, True])
def test_make_fx_is_refused(client, pre_dispatch):
    with pytest.raises(RuntimeError, match="cannot be traced"):
        make_fx(create_module(client, learning_rate=None), pre_dispatch=pre_dispatch)(INPUT)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("strict", [False, True])
def test_export_is_refused(client, strict):
    with pytest.raises(RuntimeError):
        torch.export.export(create_module(client, learning_rate=None), (INPUT,), strict=strict)


@pytest.mark.filterwarnings("ignore")
def test_compiled_module_reads_the_present_rows_of_each_input(client):
    module = create_module(client)
    compiled_module = torch.compile(module, backend="aot_eager")
    for row_id, expected_row in [(1, 0), (1, -1), (2, 0), (1, -2)]:
        output = compiled_module(torch.tensor([[row_id]]))
        assert output.item() == expected_row
        output.sum().backward()


@pytest.mark.filterwarnings("ignore")
def test_compiled_function_reads_the_present_rows_through_an_excluded_call(client):
    table = client.create_version("table", "float32", 1)
    get_rows = torch.compiler.disable(table.get_rows)
    double_rows = torch.compile(lambda ids: 2 * torch.from_numpy(get_rows(ids)[0]),
                                backend="aot_eager")
    for row_id, value in [(1, 1), (1, 2), (2, 3)]:
        table.put_rows([row_id], [[value]])
        assert double_rows(torch.tensor([row_id])).item() == 2 * value


def test_compiled_autograd_is_refused(client):
    look_up = torch.compiler.disable(create_module(client))
    with torch._dynamo.config.patch(compiled_autograd=True):
        compiled_step = torch.compile(lambda: look_up(INPUT).sum().backward(), backend="aot_eager")
        with pytest.raises(RuntimeError, match="does not support compiled autograd"):
            compiled_step()


def test_requires_grad_freezes_the_rows(client):
    module = create_module(client)
    assert not module.requires_grad_(False)(INPUT).requires_grad
    take_step(module.requires_grad_())
    assert read_row(module) == -1


def test_requires_grad_survives_a_reload(shared_cluster, python_environment):
    source = """if True:
        import importlib, torch, slotkv.torch
        importlib.reload(slotkv.torch)
        assert not torch.nn.Linear(1, 1).requires_grad_(False).weight.requires_grad
    """
    shared_cluster.programs.run_command(sys.executable, "-c", source,
                                        environment=python_environment)


def test_call_without_a_gradient_takes_no_step(client):
    used, unused = create_module(client), create_module(client)
    output = checkpoint(lambda rows, _: rows * 1, used(INPUT), unused(INPUT), use_reentrant=True)
    output.sum().backward()
    assert (read_row(used), read_row(unused)) == (-1, 0)


def test_thread_trains_after_the_main_thread_has_returned(
    client, shared_cluster, python_environment
):
    module = create_module(client)
    source = f"""if True:
        import threading, torch, slotkv.torch
        client = slotkv.Client("{shared_cluster.seed}", password="", timeout=120)
        table = client.open_table("table@{module.table.version}")
        module = slotkv.torch.EmbeddingBag(table, learning_rate=1)

        def train():
            threading.main_thread().join()
            module.prefetch(torch.tensor([[1]]))
            module(torch.tensor([[1]])).sum().backward()

        threading.Thread(target=train).start()
    """
    result = shared_cluster.programs.run_command(sys.executable, "-c", source,
                                                 environment=python_environment)
    assert read_row(module) == -1, result.stderr


def test_requires_grad_of_a_parent_freezes_the_rows(client):
    module, other_module = create_module(client), create_module(client)
    model = torch.nn.Sequential(torch.nn.Sequential(module), torch.nn.Linear(1, 1))
    assert model.requires_grad_(False) is model
    assert not model(INPUT).requires_grad
    (model(INPUT) + other_module(INPUT)).sum().backward()
    assert (read_row(module), read_row(other_module)) == (0, -1)
    model.requires_grad_()
    take_step(module)
    assert read_row(module) == -1
    assert [parameter.requires_grad for parameter in model.parameters()] == [True, True]
