"""Tables, with the arrays that NumPy users pass."""

import asyncio
import concurrent.futures
import pickle
import re
import tracemalloc

import numpy as np
import pytest
import redis.crc
import slotkv
from harness.programs import MAX_BATCH_KEYS, MAX_VALUE_BYTES, REPOSITORY, wait_until

ROWS = np.arange(1, 13, dtype=np.float32).reshape(3, 4)


def get_documented_key(table, row_id):
    """Follows docs/formats/tables.md."""
    document = (REPOSITORY / "docs/formats/tables.md").read_text()
    functions = {}
    exec(re.search("```python(.*?)```", document, re.DOTALL)[1], functions)
    return functions["encode_key"](table._info.table_id, row_id)


def test_absent_rows_are_zeros(table):
    table.put_rows([1, 2, 3], ROWS)
    table.delete_rows([2, 99])
    rows, found = table.get_rows([3, 2, 1, 3])
    assert found.dtype == bool and found.tolist() == [True, False, True, True]
    assert rows.dtype == np.float32
    assert rows.tolist() == [ROWS[2].tolist(), [0] * 4, ROWS[0].tolist(), ROWS[2].tolist()]


@pytest.mark.parametrize("dtype", "f2 f4 f8 i1 i2 i4 i8 u1 u2 u4 u8".split())
def test_stores_every_dtype_as_documented(client, shared_cluster, table_name, dtype):
    table = client.create_table(table_name, dtype, 4)
    table.put_rows([-7, 0, 1], ROWS.astype(">" + dtype))
    assert np.array_equal(table.get_rows([-7, 0, 1])[0], ROWS)
    key = get_documented_key(table, -7)
    assert shared_cluster.connect_to_cluster().get(key) == ROWS[0].astype("<" + dtype).tobytes()


def test_accepts_every_form_of_ids(table):
    table.put_rows([-1, 2**63, 5], ROWS)
    unaligned_ids = np.frombuffer(b"\0" + np.array([-1, 5]).tobytes(), np.int64, offset=1)
    for ids in [(2**64 - 1, 5), np.array([-1, 5], np.int8), np.array([-1, 5], ">i4"),
                np.array([2**64 - 1, 5], np.uint64), np.array([5, 0, -1])[::-2], unaligned_ids,
                [np.int64(-1), np.uint64(5)], np.array([-1, 5], object), range(-1, 6, 6)]:
        assert np.array_equal(table.get_rows(ids)[0], ROWS[::2]), ids
    assert not table.get_rows(np.array([2**32 - 1], np.uint32))[1].any()
    rows, found = table.get_rows(-2**63)
    assert rows.tolist() == ROWS[1].tolist() and found.shape == () and found
    rows, found = table.get_rows(np.array([[-1, 0], [5, 5]], order="F"))
    assert rows.shape == (2, 2, 4) and found.tolist() == [[True, False], [True, True]]


def test_refuses_ids_that_are_not_integers(table):
    for ids in [[1.0], np.ones(2), np.array([True]), [True], ["1"], {1}, None, [1, None]]:
        with pytest.raises(TypeError, match="ids must"):
            table.get_rows(ids)
    for ids in [[2**64], [-2**63 - 1], np.ma.array([1, 2], mask=[0, 1])]:
        with pytest.raises(ValueError, match="range|masked"):
            table.get_rows(ids)


def test_accepts_every_layout_of_rows(table):
    for index, rows in enumerate([
        np.asfortranarray(ROWS), np.repeat(ROWS, 2, axis=1)[:, ::2], ROWS.tolist(), list(ROWS),
        np.broadcast_to(ROWS[0], (3, 4)), ROWS.astype(int).tolist(),
    ]):
        ids = np.arange(3) + 3 * index
        table.put_rows(ids, rows)
        assert np.array_equal(table.get_rows(ids)[0], rows)
    table.put_rows([7, 7, 7], ROWS)
    assert table.get_rows(7)[0].tolist() == ROWS[2].tolist()


def test_empty_calls(table):
    table.put_rows([], [])
    table.put_rows(np.array([]), ROWS[:0])
    table.delete_rows([])
    rows, found = table.get_rows([])
    assert rows.shape == (0, 4) and found.shape == (0,)


def test_mismatch_writes_nothing(client, table):
    for rows in [ROWS.astype(np.float64), ROWS.view(np.int32), ROWS.T, ROWS[:2], ROWS.ravel(),
                 [[1e39] * 4] * 3, [["1"] * 4] * 3]:
        with pytest.raises(slotkv.SchemaMismatchError, match="rows has"):
            table.put_rows([1, 2, 3], rows)
    assert not table.get_rows([1, 2, 3])[1].any()
    integer_table = client.create_table("integers", np.int8, 1)
    for value in (128, 0.5):
        with pytest.raises(slotkv.SchemaMismatchError, match="int8"):
            integer_table.put_rows([1], [[value]])


def test_fills_output_array(table):
    table.put_rows([1, 2, 3], ROWS)
    out = np.ones((2, 4), np.float32)
    assert table.get_rows([2, 9], out=out)[0] is out
    assert out.tolist() == [ROWS[1].tolist(), [0] * 4]
    features = np.ones((3, 6), np.float32)
    table.get_rows([1, 2, 3], out=features[:, 1:5])
    assert np.array_equal(features, np.pad(ROWS, [(0, 0), (1, 1)], constant_values=1))
    for wrong_out in (out[:1], out.astype(np.float64), np.broadcast_to(out, out.shape)):
        with pytest.raises(ValueError, match="^out "):
            table.get_rows([1, 2], out=wrong_out)


def test_call_may_exceed_one_batch(table):
    ids = np.arange(MAX_BATCH_KEYS + 10) % (MAX_BATCH_KEYS + 5)
    expected_rows = np.arange(len(ids) * 4, dtype=np.float32).reshape(-1, 4)
    table.put_rows(ids, expected_rows)
    expected_rows[:5] = expected_rows[-5:]
    rows = np.empty_like(expected_rows)
    tracemalloc.start()
    _, found = table.get_rows(ids, out=rows)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert found.all() and np.array_equal(rows, expected_rows)
    assert peak_bytes < 4 * len(ids), "a Python object per row"
    scanned_ids, scanned_rows = map(np.concatenate, zip(*table.scan_rows()))
    assert set(scanned_ids) == set(ids) and np.array_equal(scanned_rows, expected_rows[scanned_ids])


def test_rows_of_maximum_size(client):
    table = client.create_table("wide", np.uint8, MAX_VALUE_BYTES)
    rows = np.random.default_rng(0).integers(256, size=(5, MAX_VALUE_BYTES), dtype=np.uint8)
    table.put_rows(range(5), rows)
    assert np.array_equal(table.get_rows(np.arange(40) % 5)[0], np.tile(rows, (8, 1)))


def test_value_of_another_size_is_an_error(client, table):
    table.put_rows([1, 2, 3], ROWS)
    client.put(get_documented_key(table, 2), b"short")
    client.put(get_documented_key(table, 3), b"long" * 5)
    with pytest.raises(slotkv.RowSizeError, match="2 of 3") as raised:
        table.get_rows([1, 2, 3])
    rows, found = raised.value.partial_result
    assert found.tolist() == [True, False, False] and not rows[1:].any()
    with pytest.raises(slotkv.RowSizeError):
        list(table.scan_rows())


def test_rows_expire(table):
    table.put_rows([1], ROWS[:1], ttl=3600)
    table.put_rows([2], ROWS[:1], ttl=0.001)
    wait_until(lambda: table.get_rows([1, 2])[1].tolist() == [True, False])


def test_catalog_checks_schema(client, table):
    assert client.open_table(table.name, ">f4", 4).dimension == 4
    assert table.name in [listed_table.name for listed_table in client.list_tables()]
    for open_table in (client.open_table, client.create_table):
        for schema in [(np.float16, 4), (np.float32, 5)]:
            with pytest.raises(slotkv.SchemaMismatchError, match=table.name):
                open_table(table.name, *schema)
    with pytest.raises(slotkv.TableNotFoundError, match="absent"):
        client.open_table("absent")
    for schema in [("a b", "f4", 1), ("", "f4", 1), ("a", bool, 1), ("a", "f4", -1),
                   ("a", "f8", MAX_VALUE_BYTES // 8 + 1)]:
        with pytest.raises(ValueError, match="name|dtype|dimension"):
            client.create_table(*schema)


def test_concurrent_creators_agree(client):
    # All of the names are in one catalog shard.
    candidates = (f"shared{index}" for index in range(20000))
    names = [name for name in candidates if redis.crc.key_slot(name.encode()) % 1024 == 0][:4]

    def create_and_write(index):
        client.create_table(names[index % 4], "i8", 1).put_rows([index], [[index]])

    with concurrent.futures.ThreadPoolExecutor(400) as executor:
        list(executor.map(create_and_write, range(400)))
    for index, name in enumerate(names):
        _, found = client.open_table(name).get_rows(range(400))
        assert np.flatnonzero(found).tolist() == list(range(index, 400, 4))


def test_dropped_table_never_shows_rows(client, table):
    table.put_rows([1, 2, 3], ROWS)
    key = get_documented_key(table, 1)
    pickled_table = pickle.dumps(table)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        drop = executor.submit(client.drop_table, table.name)
        wait_until(lambda: table.name not in [entry.name for entry in client.list_tables()])
        new_table = client.create_table(table.name, np.float32, 4)
        for stale_table in (table, pickle.loads(pickled_table)):
            with pytest.raises(slotkv.TableDroppedError):
                stale_table.get_rows([1])
            with pytest.raises(slotkv.TableDroppedError):
                stale_table.put_rows([1], ROWS[:1])
            with pytest.raises(slotkv.TableDroppedError):
                list(stale_table.scan_rows())
        assert not new_table.get_rows([1, 2, 3])[1].any()
        new_table.put_rows([1], ROWS[2:])
        drop.result()
    assert client.get(key) is None
    assert new_table.get_rows(1)[0].tolist() == ROWS[2].tolist()
    with pytest.raises(slotkv.TableNotFoundError):
        client.drop_table("absent")


def test_async_table(shared_cluster, table_name):
    async def use_table():
        async with slotkv.AsyncClient(shared_cluster.seed, password="") as client:
            table = await client.create_table(table_name, np.float32, 4)
            ids, rows = np.arange(MAX_BATCH_KEYS + 1) % 3, np.zeros((MAX_BATCH_KEYS + 1, 4), "f4")
            rows[:] = ROWS[ids]
            put = asyncio.create_task(table.put_rows(ids, rows))
            await asyncio.sleep(0)
            ids[:], rows[:] = 9, 0  # The call has started, so it has its own copies.
            await put
            await table.delete_rows([0])
            out = np.ones((4, 4), np.float32)
            _, found = await (await client.open_table(table_name)).get_rows([0, 1, 2, 9], out=out)
            assert found.tolist() == [False, True, True, False]
            assert np.array_equal(out, np.pad(ROWS[1:], [(1, 1), (0, 0)]))
            assert {row_id async for ids, _ in table.scan_rows() for row_id in ids} == {1, 2}
            assert table_name in [entry.name for entry in await client.list_tables()]

    asyncio.run(use_table())
