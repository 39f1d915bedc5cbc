"""The Python client with the real PyTorch, pyarrow and safetensors."""

import copy
import sys

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
import safetensors.torch
import torch

import slotkv
import slotkv.torch
from harness.bulk import make_rows
from harness.examples import check_ranker, run_example

ROWS = make_rows(50, 8) / 100
IDS = np.arange(len(ROWS))


def create_version(client, dtype="float32", **options):
    return client.create_version("table", dtype, ROWS.shape[1], **options)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16, torch.int8])
def test_tensors_as_inputs_and_output(client, dtype):
    table = create_version(client, dtype)
    rows = (torch.randn(8, 50, requires_grad=True) * 20).to(dtype).T
    table.put_rows(torch.arange(50, dtype=torch.int32), rows)
    for out in (torch.empty(50, 8, dtype=dtype), torch.empty(8, 50, dtype=dtype).T):
        assert table.get_rows(torch.arange(50), out=out)[0] is out
        assert torch.equal(out, rows)
    with pytest.raises(slotkv.SchemaMismatchError, match="float64"):
        table.put_rows(IDS, rows.double())
    with pytest.raises(ValueError, match="read-only"):
        table.get_rows(IDS, out=torch.empty(8, dtype=dtype).expand(50, 8))
    with pytest.raises(ValueError, match="must not require a gradient"):
        table.get_rows(IDS, out=torch.empty(50, 8, requires_grad=True))
    with pytest.raises(TypeError, match="integer"):
        table.get_rows(torch.ones(2, dtype=torch.bfloat16))


def test_bfloat16_conversions_equal_those_of_pytorch():
    low_bits = np.array([0, 1, 0x7FFF, 0x8000, 0x8001, 0xFFFF], np.uint32)
    values = (np.arange(2**16, dtype=np.uint32)[:, None] << 16 | low_bits).view(np.float32)
    np.testing.assert_array_equal(slotkv.convert_to_float32(slotkv.convert_to_bfloat16(values)),
                                  torch.from_numpy(values).bfloat16().float().numpy())


@pytest.mark.parametrize("prefetch_depth", [0, 3])
@pytest.mark.parametrize("optimizer, optimizer_class, options", [
    (slotkv.Sgd(), torch.optim.SGD, {"mode": "max"}),
    (slotkv.Adagrad(), torch.optim.Adagrad, {"mode": "sum", "include_last_offset": True}),
    (slotkv.Adagrad(), torch.optim.Adagrad, {"padding_idx": 7}),
])
def test_training_equals_that_of_pytorch(
    client, optimizer, optimizer_class, options, prefetch_depth
):
    table = create_version(client, optimizer=optimizer)
    table.put_rows(IDS, ROWS)
    module = slotkv.torch.EmbeddingBag(table, learning_rate=0.1, **options)
    reference = torch.nn.EmbeddingBag.from_pretrained(torch.tensor(ROWS), freeze=False, **options)
    reference_optimizer = optimizer_class(reference.parameters(), lr=0.1)
    inputs = torch.randint(len(ROWS), (10 + prefetch_depth, 40))
    for step in range(10):
        if prefetch_depth:
            module.prefetch(inputs[step + prefetch_depth])
        weights = torch.rand(40) if module.mode == "sum" else None
        arguments = inputs[step], torch.tensor([0, 3, 3, 20, 40]), weights
        actual, expected = module(*arguments), reference(*arguments)
        torch.testing.assert_close(actual, expected)
        reference_optimizer.zero_grad()
        ((actual + expected) * torch.rand(expected.shape)).sum().backward()
        reference_optimizer.step()
        torch.testing.assert_close(torch.from_numpy(table.get_rows(IDS)[0]), reference.weight.data)


def test_prefetched_rows_are_used_once(client):
    table = create_version(client, "bfloat16", initializer=slotkv.Uniform(1))
    module = slotkv.torch.EmbeddingBag(table, learning_rate=None)
    input = torch.tensor([[-5], [2**62]])
    expected = torch.from_numpy(slotkv.convert_to_float32(table.get_rows(input[:, 0])[0]))
    module.prefetch(input)
    assert expected.any() and torch.equal(copy.deepcopy(module)(input), expected)
    module._prefetches[0].lookup.result()
    client.drop_version(table)
    assert torch.equal(module(input), expected)
    with pytest.raises(slotkv.TableDroppedError):
        module(input)


def test_backward_raises_the_error_of_its_update(client):
    with pytest.raises(ValueError, match="has no optimizer"):
        slotkv.torch.EmbeddingBag(create_version(client), learning_rate=1)
    table = create_version(client, "bfloat16", optimizer=slotkv.Sgd())
    module = slotkv.torch.EmbeddingBag(table, mode="sum", learning_rate=1)
    input = torch.tensor([[1, 1]])
    with pytest.raises(ValueError, match="finite"):
        (module(input) * torch.inf).sum().backward()
    module(input).sum().backward()
    with torch.no_grad():
        assert module(input).tolist() == [[-4] * 8]


def assert_imported(client, batches, ids, expected_rows):
    rows, found = client.import_batches("table", batches, new_version=True).get_rows(ids)
    assert found.all() and rows.dtype == expected_rows.dtype
    assert rows.tobytes() == expected_rows.tobytes()


@pytest.mark.parametrize("list_type", [
    pyarrow.list_(pyarrow.float32()), pyarrow.large_list(pyarrow.float32()),
    pyarrow.list_(pyarrow.float32(), 8)
])
def test_parquet(client, tmp_path, list_type):
    path, ids, rows = tmp_path / "rows.parquet", np.arange(5000) * -3, make_rows(5000, 8)
    columns = {"id": ids, "vector": pyarrow.array(list(rows), list_type)}
    pyarrow.parquet.write_table(pyarrow.table(columns), path, row_group_size=1500)
    assert_imported(client, slotkv.read_parquet(path, "vector", "id"), ids, rows)
    assert_imported(client, slotkv.read_parquet([path, path], "vector"), range(5000, 10000), rows)
    assert_imported(client, slotkv.read_parquet(path, "id"), range(5000), ids)


@pytest.mark.parametrize("ids, rows, message", [
    ([1, 2], [[1.0], [2.0, 3.0, 4.0]], "different lengths"),
    ([1, 2], [[1.0], None], "null"),
    ([1, 2], [[1.0], [None]], "null"),
    ([1, None], [[1.0], [2.0]], "null"),
    ([1, 2], ["a", "b"], "dtype"),
])
def test_invalid_parquet(client, tmp_path, ids, rows, message):
    pyarrow.parquet.write_table(pyarrow.table({"id": ids, "vector": rows}), tmp_path / "file")
    with pytest.raises(ValueError, match=message):
        client.import_batches("invalid", slotkv.read_parquet(tmp_path / "file", "vector", "id"))
    assert client.list_versions("invalid") == []


def test_safetensors(client, tmp_path):
    path, ids, rows = tmp_path / "model.safetensors", np.arange(1100) * 7, make_rows(1100, 1024)
    weight = torch.tensor(rows)
    safetensors.torch.save_file(
        {"ids": torch.tensor(ids), "weight": weight, "half": weight.bfloat16()}, path)
    assert_imported(client, slotkv.read_safetensors(path, "weight", "ids"), ids, rows)
    assert_imported(client, slotkv.read_safetensors(path, "half"), range(1100),
                    slotkv.convert_to_bfloat16(rows))
    with pytest.raises(ValueError, match="IDs of shape"):
        client.import_batches("invalid", slotkv.read_safetensors(path, "weight", "half"))


def test_examples(shared_cluster, python_environment):
    environment = {**python_environment, "OMP_NUM_THREADS": "1"}
    run_example(shared_cluster, sys.executable, "trainer.py", environment=environment)
    check_ranker(shared_cluster, sys.executable, environment)
