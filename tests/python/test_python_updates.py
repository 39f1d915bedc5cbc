"""Row updates, initializers and conditional batches."""

import asyncio
import concurrent.futures
import datetime
import pickle

import numpy as np
import pytest
import slotkv
from harness.programs import wait_until
from test_python_tables import get_documented_key

ONES = np.ones((1, 4), np.float32)
OPTIMIZERS = [
    slotkv.Sgd(), slotkv.Adagrad(), slotkv.Adagrad(1e-3, 0.1), slotkv.RowwiseAdagrad(1e-8, 0.5)
]


def apply_reference_step(optimizer, rows, state, ids, gradients, learning_rate):
    sums = np.zeros_like(rows)
    np.add.at(sums, ids, gradients)
    if isinstance(optimizer, slotkv.Sgd):
        rows -= learning_rate * sums
        return
    is_rowwise = isinstance(optimizer, slotkv.RowwiseAdagrad)
    state += (sums**2).mean(1, keepdims=True) if is_rowwise else sums**2
    rows -= learning_rate * sums / (np.sqrt(state) + optimizer.epsilon)


@pytest.mark.parametrize("dimension", [1, 7, 128, 1001])
@pytest.mark.parametrize("optimizer", OPTIMIZERS)
def test_optimizer_equals_a_float64_reference(client, table_name, optimizer, dimension):
    table = client.create_table(
        table_name, "float32", dimension, initializer=slotkv.Uniform(0.5, 3), optimizer=optimizer
    )
    generator = np.random.default_rng(0)
    expected = table.get_rows(range(20))[0].astype(np.float64)
    state = np.full_like(expected, getattr(optimizer, "initial_accumulator", 0))
    for step in range(1, 11):
        ids = generator.integers(0, 20, (5, 6))
        gradients = generator.standard_normal((5, 6, dimension), np.float32)
        table.apply_gradients(ids, gradients, learning_rate=0.1 / step)
        apply_reference_step(optimizer, expected, state, ids, gradients, 0.1 / step)
    np.testing.assert_allclose(table.get_rows(range(20))[0], expected, rtol=0, atol=1e-6)


@pytest.mark.parametrize("dtype", "f2 f4 f8 i1 i2 i4 i8 u1 u2 u4 u8".split())
def test_adds_to_every_dtype_until_it_overflows(client, table_name, dtype):
    table = client.create_table(table_name, dtype, 3)
    table.add_rows([1, 2, 1], [[1, 2, 3], [4, 5, 6], [10, 20, 30]])
    max_value = float(np.finfo(dtype).max) if dtype[0] == "f" else int(np.iinfo(dtype).max)
    table.put_rows([3], [[0, 0, max_value]])
    with pytest.raises(slotkv.ResultOutOfRangeError, match="not finite, or overflows") as caught:
        table.add_rows([3, 2, 3], [[1, 1, max_value], [1, 1, 1], [1, 1, 0]])
    failure = slotkv.Status.RESULT_OUT_OF_RANGE
    assert caught.value.statuses.tolist() == [failure, slotkv.Status.OK, failure]
    assert table.get_rows([1, 2, 3])[0].tolist() == [[11, 22, 33], [5, 6, 7], [0, 0, max_value]]


def test_float16_keeps_small_gradient_steps_on_average(client, table_name):
    table = client.create_table(table_name, "float16", 4096, optimizer=slotkv.Sgd())
    table.put_rows([0], np.ones((1, 4096), np.float16))
    for _ in range(50):
        table.apply_gradients([0], np.ones((1, 4096), np.float32), learning_rate=1e-4)
    assert table.get_rows([0])[0].mean(dtype=np.float64) == pytest.approx(0.995, abs=2e-4)


def test_repeated_id_gets_one_step_across_batches_and_requests(client, table_name):
    table = client.create_table(table_name, "float32", 1, optimizer=slotkv.Adagrad())
    ids = np.concatenate([np.arange(20_000), np.zeros(40_000, np.int64), [20_000]])
    gradients = np.ones((len(ids), 1), np.float32)
    client.apply_gradients([(table, ids, gradients), (table, [5], [[1]])], learning_rate=0.5)
    assert np.all(table.get_rows(range(20_001))[0] == -0.5)


def test_concurrent_additions_are_not_lost(table):
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda _: table.add_rows([7], ONES), range(800)))
    assert table.get_rows([7])[0].tolist() == [[800] * 4]


@pytest.mark.parametrize(
    "initializer, standard_deviation", [(slotkv.Uniform(3**0.5, 1), 1), (slotkv.Normal(2, 1), 2)]
)
def test_absent_row_has_its_initial_value(client, table_name, initializer, standard_deviation):
    table, twin = (
        client.create_table(table_name + suffix, "float32", 100, initializer=initializer)
        for suffix in "ab"
    )
    rows, found = table.get_rows(range(1000))
    assert not found.any() and len(np.unique(rows[:, 0])) == 1000
    assert abs(rows.mean()) < 0.03 and rows.std() == pytest.approx(standard_deviation, rel=0.01)
    assert np.array_equal(twin.get_rows(range(1000))[0], rows)
    table.add_rows(range(1000), np.ones_like(rows))
    assert np.array_equal(table.get_rows(range(1000))[0], rows + np.float32(1))


def test_reads_omit_the_state_and_puts_reset_it(client, table_name):
    table = client.create_table(table_name, "float32", 4, optimizer=slotkv.Adagrad())
    table.apply_gradients([1], 3 * ONES, learning_rate=1)
    table.add_rows([1], 3 * ONES)
    stored_value = client.get(get_documented_key(table, 1))
    assert np.frombuffer(stored_value, np.float32).tolist() == [2] * 4 + [9] * 4
    assert [rows.tolist() for _, rows in table.scan_rows()] == [[[2] * 4]]
    assert table.put_rows([1], ONES, if_equal=2 * ONES).tolist() == [True]
    table.apply_gradients([1], 4 * ONES, learning_rate=1)
    assert table.get_rows([1])[0].tolist() == [[0] * 4]


def test_writes_refresh_the_default_time_to_live(client, table_name):
    table = client.create_table(table_name, "float32", 4, ttl=datetime.timedelta(days=1))

    def get_remaining_hours(row_id):
        expiry_time = client.get_with_expiry(get_documented_key(table, row_id))[1]
        return round((expiry_time.timestamp() - datetime.datetime.now().timestamp()) / 3600)

    table.put_rows([1], ONES)
    table.put_rows([2, 3], [ONES[0]] * 2, ttl=3600)
    table.add_rows([3, 4], [ONES[0]] * 2)
    assert [get_remaining_hours(row_id) for row_id in (1, 2, 3, 4)] == [24, 1, 24, 24]


def test_update_keeps_the_expiry_time_and_restarts_an_expired_row(client, table):
    table.put_rows([1], ONES, ttl=3600)
    table.put_rows([2], ONES, ttl=0.001)
    table.put_rows([3], ONES, ttl=0.2)
    wait_until(lambda: not table.get_rows([3])[1].any())
    table.add_rows([1, 2], [ONES[0]] * 2)
    assert table.get_rows([1, 2])[0][:, 0].tolist() == [2, 1]
    assert client.get_with_expiry(get_documented_key(table, 1))[1] is not None
    assert client.get_with_expiry(get_documented_key(table, 2))[1] is None


def test_handles_keep_the_training_options(client, table_name):
    options = dict(
        initializer=slotkv.Normal(0.1, 2**64 - 1),
        optimizer=slotkv.RowwiseAdagrad(1e-7, 0.1),
        ttl=datetime.timedelta(days=30),
    )
    table = client.create_table(table_name, "float32", 4, **options)
    for handle in (client.open_table(table_name, "float32", 4), pickle.loads(pickle.dumps(table))):
        assert {name: getattr(handle, name) for name in options} == options
    for name in options:
        with pytest.raises(slotkv.SchemaMismatchError, match="optimizer RowwiseAdagrad"):
            client.create_table(table_name, "float32", 4, **{**options, name: None})


@pytest.mark.parametrize(
    "dtype, dimension, options, message",
    [
        ("int8", 4, dict(optimizer=slotkv.Sgd()), "optimizer needs the dtype .* not int8"),
        ("int8", 4, dict(initializer=slotkv.Uniform(1)), "floating-point dtype, not int8"),
        ("float32", 4, dict(initializer=slotkv.Uniform(np.nan)), "scale is nan"),
        ("float32", 4, dict(initializer=slotkv.Uniform(1, -1)), "seed is -1"),
        ("float32", 4, dict(optimizer=slotkv.Adagrad(0)), "epsilon is 0"),
        ("float32", 4, dict(optimizer=slotkv.Adagrad(1, -1)), "initial_accumulator is -1"),
        ("float32", 4, dict(optimizer=slotkv.Sgd), "optimizer must be"),
        ("float32", 2**17 + 1, dict(optimizer=slotkv.Adagrad()), "optimizer's state"),
    ],
    ids=range(8),
)
def test_refuses_an_unsuitable_table(client, table_name, dtype, dimension, options, message):
    with pytest.raises((ValueError, TypeError), match=message):
        client.create_table(table_name, dtype, dimension, **options)


def test_updates_the_largest_row(client, table_name):
    table = client.create_table(table_name, "float32", 2**17, optimizer=slotkv.Adagrad())
    for gradient in (3, 4):
        table.apply_gradients([1], np.full((1, 2**17), gradient, np.float32), learning_rate=5)
    assert np.all(table.get_rows([1])[0] == -9)


@pytest.mark.parametrize("dtype", "f4 f8 i1 i8".split())
def test_overflowing_sum_fails_only_its_own_id(client, table_name, dtype):
    table = client.create_table(table_name, dtype, 1)
    limit = (np.finfo if dtype[0] == "f" else np.iinfo)(dtype).max
    deltas = np.array([[limit], [limit], [1], [limit], [limit], [-limit]], dtype)
    with pytest.raises(slotkv.ResultOutOfRangeError) as caught:
        table.add_rows([1, 1, 2, 3, 3, 3], deltas)
    assert (caught.value.statuses == slotkv.Status.OK).tolist() == [False] * 2 + [True] * 4
    rows, found = table.get_rows([1, 2, 3])
    assert (rows.ravel().tolist(), found.tolist()) == ([0, 1, limit], [False, True, True])


def test_invalid_update_changes_no_row(client, table, table_name):
    trained = client.create_table(table_name + "2", "float32", 4, optimizer=slotkv.Adagrad())
    for ids, gradients, learning_rate, message in [
        ([1, 2], [[1] * 4, [1, 1, 1, np.nan]], 1, "ID 2 is not finite"),
        ([1, 2], [[1] * 4, [np.inf] * 4], 1, "ID 2 is not finite"),
        ([1], np.ones((1, 4)), 1, "gradients has dtype float64"),
        ([1, 2], ONES, 1, r"gradients has shape \(1, 4\)"),
        ([1], ONES, np.nan, "learning_rate is nan"),
        ([1], ONES, -1, "learning_rate is -1"),
    ]:
        with pytest.raises(ValueError, match=message):
            trained.apply_gradients(ids, gradients, learning_rate)
    with pytest.raises(slotkv.ResultOutOfRangeError):
        trained.apply_gradients([1], 1e30 * ONES, 1)  # Only the accumulator overflows.
    with pytest.raises(slotkv.ResultOutOfRangeError):
        trained.apply_gradients([1, 1], [[3e38] * 4] * 2, 1)
    assert not trained.get_rows([1, 2])[1].any()
    with pytest.raises(ValueError, match="need an optimizer"):
        table.apply_gradients([1], ONES, 1)
    client.put(get_documented_key(table, 1), b"short")
    with pytest.raises(slotkv.RowSizeError):
        table.add_rows([1], ONES)
    assert client.get(get_documented_key(table, 1)) == b"short"


def test_invalid_row_does_not_fail_the_later_batches(client, table):
    ids = np.arange(20_000)
    table.put_rows([0], 3e38 * ONES)
    client.put(get_documented_key(table, 1), b"short")
    with pytest.raises(slotkv.ResultOutOfRangeError) as caught:
        table.add_rows(ids, np.full((len(ids), 4), 2.0**127, np.float32))
    assert np.flatnonzero(caught.value.statuses).tolist() == [0, 1]
    with pytest.raises(slotkv.RowSizeError) as caught:
        table.get_rows(ids)
    assert np.all(caught.value.partial_result[0][2:] == 2.0**127)


def test_invalid_row_does_not_hide_the_failure_of_other_rows(client, table, table_name):
    replaced = client.create_table(table_name + "2", "float32", 4)
    client.publish([client.create_version(replaced.name, "float32", 4)])
    table.put_rows([0], 3e38 * ONES)
    client.put(get_documented_key(table, 1), b"short")
    for invalid_id in 0, 1:
        with pytest.raises(slotkv.TableReplacedError) as caught:
            client.add_rows([(table, [invalid_id], 3e38 * ONES), (replaced, [1], ONES)])
        assert np.all(caught.value.statuses != slotkv.Status.OK)


def test_conditional_rows(table):
    rows = np.arange(8, dtype=np.float32).reshape(2, 4)
    assert table.put_rows([1], ONES) is None
    assert table.put_rows([1, 2], rows, if_absent=True).tolist() == [False, True]
    assert table.put_rows([[1, 3]], [rows], if_present=True).tolist() == [[True, False]]
    assert table.put_rows([1, 2], rows + 1, if_equal=rows[[0, 0]]).tolist() == [True, False]
    assert table.delete_rows([1, 2], if_equal=rows).tolist() == [False, True]
    with pytest.raises(ValueError, match="must not repeat an ID"):
        table.put_rows([3, 3], rows, if_absent=True)
    assert table.get_rows([1, 2, 3])[0][:, 3].tolist() == [4, 0, 0]


def test_conditional_keys(client, table_name):
    first, second = keys = [table_name + suffix for suffix in "ab"]
    assert client.put_many({first: "1"}, ttl=3600) is None
    assert client.put_many({first: "2", second: "2"}, if_absent=True) == [False, True]
    items = {first: "3", second: "3"}
    assert client.put_many(items, if_equal=["1", "1"], keep_ttl=True) == [True, False]
    assert client.delete_many(keys, if_equal=["2", "2"]) == [False, True]
    with pytest.raises(ValueError, match="must not repeat a key"):
        client.put_many([(second, "4"), (second.encode(), "5")], if_absent=True)
    with pytest.raises(ValueError, match="if_equal has 1 values for 2 keys"):
        client.delete_many(keys, if_equal=["3"])
    for if_equal in ("33", items, {"3", "4"}):
        with pytest.raises(TypeError, match="one value for each key"):
            client.delete_many(keys, if_equal=if_equal)
    assert client.get_many(keys) == [b"3", None] and client.get_with_expiry(first)[1] is not None


def test_async_client_has_the_updates(shared_cluster, table_name):
    async def run_calls():
        async with slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120) as client:
            table = await client.create_table(table_name, "float32", 4, optimizer=slotkv.Sgd())
            await asyncio.gather(
                table.add_rows([1], ONES),
                table.apply_gradients([1], ONES, learning_rate=10),
                client.add_rows([(table, [1], 100 * ONES)]),
                client.apply_gradients([(table, [1], ONES)], learning_rate=1000),
            )
            assert (await table.put_rows([1], ONES, if_absent=True)).tolist() == [False]
            assert await client.put_many({table_name: "1"}, if_present=True) == [False]
            return (await table.get_rows([1]))[0].tolist()

    assert asyncio.run(run_calls()) == [[-909] * 4]
