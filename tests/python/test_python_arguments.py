"""What is stored is what the caller gave, or the call is refused."""

import asyncio
import collections
import concurrent.futures
import ctypes
import datetime
import threading

import numpy as np
import pytest
import slotkv


@pytest.mark.parametrize("ttl", [np.int32(5184000), np.uint32(4320000), np.uint16(3600),
                                 np.float16(3600), np.array(5184000, np.int32)])
def test_numpy_time_to_live_does_not_wrap(client, ttl):
    start_time = datetime.datetime.now(datetime.timezone.utc)
    client.put("ttl", "value", ttl=ttl)
    seconds = (client.get_with_expiry("ttl")[1] - start_time).total_seconds()
    assert int(ttl) - 1 <= seconds < int(ttl) + 600


def test_numpy_timedelta_is_not_taken_for_seconds(client):
    with pytest.raises(TypeError, match="ttl must be"):
        client.put("ttl", "value", ttl=np.timedelta64(60, "D"))


def test_expiry_after_the_range_of_datetime_is_its_maximum(client):
    client.put("far", "value", ttl=999_999_999_999)
    value, expiry = client.get_with_expiry("far")
    assert (value, expiry.year) == (b"value", 9999)


@pytest.mark.parametrize("dtype, rows", [
    ("float32", [np.array([16777217, 3], np.int32)]),
    ("float16", [np.array([16257, 16259], np.uint16)]),
    ("float32", [np.array([0.1, 0.2], np.float64)]),
    ("float32", memoryview(np.array([[0.1, 0.2]], np.float64))),
    ("float32", collections.deque([np.array([0.1, 0.2], np.float64)])),
    ("float32", (ctypes.c_double * 2 * 1)((0.1, 0.2))),
    ("float64", [[2**53 + 1, 1]]),
    ("float64", [[2**53 + 1, 0.5]]),
    ("float16", [[2049, 1]]),
    ("int64", [[2**63, 1]]),
    ("uint64", [[2**63, -1]]),
])
def test_list_that_would_change_is_refused(client, dtype, rows):
    table = client.create_table(f"refused_{dtype}", dtype, 2)
    with pytest.raises(slotkv.SchemaMismatchError):
        table.put_rows([1], rows)
    assert not table.get_rows([1])[1].any()


@pytest.mark.parametrize("dtype, row", [
    ("uint64", [2**63 + 1, 1]),
    ("float64", [2**60, 0.5]),
    ("float32", np.array([0.1, 0.2], np.float32)),
])
def test_exact_list_is_stored(client, dtype, row):
    table = client.create_table(f"stored_{dtype}", dtype, 2)
    table.put_rows([1], [row])
    assert table.get_rows(1)[0].tolist() == np.array(row, dtype).tolist()


def test_booleans_and_masked_elements_in_lists_are_refused(table):
    with pytest.raises(TypeError, match="bool"):
        table.get_rows([True, 2])
    with pytest.raises(ValueError, match="masked"):
        table.put_rows([1], [np.ma.array(np.ones(4, np.float32), mask=[0, 1, 0, 0])])


def test_async_calls_copy_a_mutable_key_when_they_start(shared_cluster, client):
    client.put_many({"copied-a": "a", "copied-b": "b"})

    async def read_first_key(async_client, prefix):
        return [key async for key in async_client.scan_keys(prefix)]

    async def reuse_key():
        async_client = slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120)
        executor = concurrent.futures.ThreadPoolExecutor(1)
        asyncio.get_running_loop().set_default_executor(executor)
        is_key_changed = threading.Event()
        executor.submit(is_key_changed.wait)
        key = bytearray(b"copied-a")
        tasks = [asyncio.create_task(async_client.get_with_expiry(key)),
                 asyncio.create_task(read_first_key(async_client, key))]
        await asyncio.sleep(0)
        key[-1:] = b"b"
        is_key_changed.set()
        return await asyncio.gather(*tasks)

    assert asyncio.run(reuse_key()) == [(b"a", None), [b"copied-a"]]


def test_dropped_table_without_ids_fails_no_row(client, table):
    dropped = client.create_table("dropped_without_ids", "float32", 4)
    client.drop_table(dropped.name)
    results = client.get_rows([(table, [1, 2]), (dropped, [])])
    assert [rows.shape for rows, _ in results] == [(2, 4), (0, 4)]
