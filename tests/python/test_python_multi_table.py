"""Calls for the rows of several tables."""

import asyncio
import time

import numpy as np
import pytest
import slotkv
from harness.programs import MAX_VALUE_BYTES, wait_until

# Each repeated get doubles the delay allowance of ClockVerifier, so 7 raise it from 2 to 256 ms.
# The rest is for its decay, and for nodes that the scheduler delays for longer.
MAX_REPEATED_CALL_COUNT = 20
TABLE_COUNT = 26


def create_rows(table, ids, offset=0):
    ids = np.asarray(ids, np.int64)
    return (ids[..., np.newaxis] + np.arange(table.dimension) + offset).astype(table.dtype)


def count_messages(cluster):
    """Returns the number of all batches, of repeated ones, and of keys sent to followers."""
    infos = [cluster.connect_to_node(node).info() for node in range(3)]
    return np.array([sum(info[field] for info in infos for field in fields)
                     for fields in (["total_batches_processed"], ["repeated_batches"],
                                    ["follower_reads", "follower_refusals", "redirects"])])


@pytest.fixture
def tables(client, table_name):
    return [client.create_table(f"{table_name}{index}", ["f4", "i8"][index % 2], 1 + index)
            for index in range(TABLE_COUNT)]


def test_returns_each_request_in_order(client, tables):
    client.put_rows((table, [1, 2], create_rows(table, [1, 2], index))
                    for index, table in enumerate(tables))
    id_forms = [[2, 9, 1], 1, [], np.array([[1, 9], [2, 2]], order="F"), np.array([2], ">i4")]
    indexes = [*range(TABLE_COUNT), 0, 0]
    requests = [(tables[index], id_forms[position % 5]) for position, index in enumerate(indexes)]
    results = client.get_rows(requests)
    for index, (table, ids), (rows, found) in zip(indexes, requests, results, strict=True):
        assert found.dtype == bool and np.array_equal(found, np.asarray(ids) != 9)
        assert rows.dtype == table.dtype
        assert np.array_equal(rows, create_rows(table, ids, index) * found[..., np.newaxis])
    assert client.get_rows([]) == [] and client.put_rows([]) is None


def test_requests_of_one_row_shape_get_disjoint_arrays(client, table):
    all_ids = np.arange(3000)
    table.put_rows(all_ids, create_rows(table, all_ids))
    id_arrays = [all_ids[:3], all_ids[:0], all_ids, all_ids[9:1:-2], all_ids[:4].reshape(2, 2),
                 all_ids[:3]]
    results = client.get_rows([(table, ids) for ids in id_arrays])
    for ids, (rows, found) in zip(id_arrays, results, strict=True):
        assert found.shape == ids.shape and found.all() and rows.flags.c_contiguous
        assert np.array_equal(rows, create_rows(table, ids))
        rows[...] = 0


# Hedges get a tenth of the load, after a burst of 8,000 keys. A message counts as 20 keys, so each
# of 200 gets earns 16.4, and a hedge of at least 10 keys costs 30. Without a key at
# a follower, no further message is allowed.
@pytest.mark.parametrize("follower_reads, max_hedge_count", [("off", 0), ("auto", 376)])
def test_sends_one_message_per_node(shared_cluster, tables, follower_reads, max_hedge_count):
    call_count, ids = 400, np.arange(4)
    first_counts, start_time = count_messages(shared_cluster), time.monotonic()
    with slotkv.Client(shared_cluster.seed, password="", timeout=120,
                       follower_reads=follower_reads) as client:
        for _ in range(call_count // 2):
            client.put_rows([(table, ids, create_rows(table, ids)) for table in tables])
            results = client.get_rows((table, ids) for table in tables)
            assert all(found.all() for _, found in results)
    retry_count = 1 + int(time.monotonic() - start_time)  # Nodes count a retry as a new batch.
    message_count, repetition_count, key_count = count_messages(shared_cluster) - first_counts
    max_message_count = 3 * (call_count + retry_count) + min(key_count, max_hedge_count)
    assert call_count <= message_count - repetition_count <= max_message_count
    assert repetition_count <= 3 * MAX_REPEATED_CALL_COUNT


def test_last_put_wins_across_batches(client, table_name, table):
    wide_table = client.create_table(table_name + "wide", np.uint8, MAX_VALUE_BYTES - 1)
    ids, wide_ids = np.arange(20_000), np.arange(10)
    client.put_rows([(table, ids, create_rows(table, ids)),
                     (wide_table, wide_ids, create_rows(wide_table, wide_ids)),
                     (table, ids[-1:], create_rows(table, [0]))])
    (wide_rows, _), (rows, _) = client.get_rows([(wide_table, wide_ids), (table, ids)])
    assert np.array_equal(wide_rows, create_rows(wide_table, wide_ids))
    assert np.array_equal(rows, create_rows(table, [*ids[:-1], 0]))


def test_invalid_request_is_named_and_nothing_is_written(client, table):
    valid_put = (table, [1], create_rows(table, [1]))
    for request, error_class, message in [
        ((table, [1]), TypeError, r" must be a tuple \(Table, ids, rows\), not \(Table, list\)"),
        ((table.name, *valid_put[1:]), TypeError, r".* not \(str, list, ndarray\)"),
        (table, TypeError, ".* not Table"),
        ((table, [1.5], valid_put[2]), TypeError, f', table "{table.name}": ids must'),
        ((table, [1, 2], valid_put[2]), slotkv.SchemaMismatchError, ".*rows has shape"),
    ]:
        with pytest.raises(error_class, match=r"^requests\[1\]" + message):
            client.put_rows([valid_put, request])
    assert not table.get_rows(1)[1]
    for requests in [(table, [1]), {table: [1]}, [(table, [1], None)], [([1], table)]]:
        with pytest.raises(TypeError, match=r"requests\[0\] must be a tuple \(Table, ids\)"):
            client.get_rows(requests)
    with pytest.raises(ValueError, match=r"requests\[0\].*outside the range"):
        client.get_rows([(table, [2**64])])


def test_dropped_table_fails_only_its_rows(client, table_name, table):
    dropped_table = client.create_table(table_name + "dropped", "f4", 4)
    client.get_rows([(dropped_table, [1]), (table, [1])])
    client.drop_table(dropped_table.name)
    rows = create_rows(table, [1])
    with pytest.raises(slotkv.TableDroppedError):
        client.put_rows([(dropped_table, [1], rows), (table, [1], rows)])
    with pytest.raises(slotkv.TableDroppedError, match=r"0 of requests\[1\].*dropped") as raised:
        client.get_rows([(table, [1, 2]), (dropped_table, [1])])
    assert raised.value.statuses.tolist() == [
        slotkv.Status.OK, slotkv.Status.NOT_FOUND, slotkv.Status.TABLE_DROPPED]
    (live_rows, _), (dropped_rows, dropped_found) = raised.value.partial_result
    assert np.array_equal(live_rows[:1], rows) and not dropped_rows.any() and not dropped_found[0]


def test_timeout_fails_unanswered_rows(client, tables, pause_nodes):
    puts = [(table, [1], create_rows(table, [1])) for table in tables]
    gets = [put[:2] for put in puts]
    client.get_rows(gets)
    with pytest.raises(slotkv.RequestTimeoutError):
        client.put_rows(puts, timeout=0)
    assert not any(found[0] for _, found in client.get_rows(gets))
    client.put_rows(puts)
    with pause_nodes(), pytest.raises(slotkv.RequestTimeoutError) as raised:
        client.get_rows(gets, timeout=0.05)
    assert [rows.any() for rows, _ in raised.value.partial_result] == [False] * TABLE_COUNT


def test_rows_expire(client, tables):
    client.put_rows([(table, [1], create_rows(table, [1])) for table in tables], ttl=0.001)
    wait_until(lambda: not any(found for _, found in client.get_rows((t, 1) for t in tables)))


def test_async_client_copies_arguments(shared_cluster, table):
    async def use_tables():
        async with slotkv.AsyncClient(shared_cluster.seed, password="") as client:
            tables = [await client.create_table(f"{table.name}{size}", "f4", size)
                      for size in (2, 3)]
            ids = np.arange(3)
            requests = [(entry, ids, create_rows(entry, ids)) for entry in tables]
            put = asyncio.create_task(client.put_rows(requests))
            await asyncio.sleep(0)
            ids[:], requests[1][2][:] = 9, 0
            await put
            results = await client.get_rows([(entry, [0, 1, 2]) for entry in tables])
            for entry, (rows, found) in zip(tables, results, strict=True):
                assert found.all() and np.array_equal(rows, create_rows(entry, [0, 1, 2]))
            with pytest.raises(TypeError, match=r"\(AsyncTable, ids\), not \(Table, list\)"):
                await client.get_rows([(table, [1])])

    asyncio.run(use_tables())
