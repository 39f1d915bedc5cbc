"""Cuts and the changes of a table, without faults."""

import asyncio
import time

import numpy as np
import pytest
import slotkv


def merge_changes(batches):
    """Returns the last row of each ID as a list, or None if it was deleted, and the last cursor."""
    rows = {}
    for batch in batches:
        ids = batch.ids.tolist() + batch.deleted_ids.tolist()
        assert len(set(ids)) == len(ids)
        rows |= zip(batch.ids.tolist(), batch.rows.tolist())
        rows |= dict.fromkeys(batch.deleted_ids.tolist())
    return rows, batch.cursor


def assert_equal_positions(table, cursor, other_cursor):
    """read_changes() raises ValueError if `until` precedes `since` in any slot."""
    for since, until in (cursor, other_cursor), (other_cursor, cursor):
        assert merge_changes(table.read_changes(since, until))[0] == {}


def test_reads_the_changes_of_one_table_between_cuts(client, table, table_name):
    other_table = client.create_table(f"{table_name}_other", "float32", 4)
    table.put_rows([1, 2, 3], np.ones((3, 4), np.float32))
    first_cut = client.take_cut()
    table.add_rows([2, 4], np.ones((2, 4), np.float32))
    table.delete_rows([3, 4])
    table.put_rows([4], np.full((1, 4), 7, np.float32))
    other_table.put_rows([5], np.ones((1, 4), np.float32))
    client.put(table_name, b"a raw key")
    second_cut = client.take_cut()
    table.delete_rows([2])

    changes = merge_changes(table.read_changes(first_cut, second_cut))
    assert changes[0] == {2: [2] * 4, 3: None, 4: [7] * 4}
    assert_equal_positions(table, changes[1], second_cut)
    rows, cursor = merge_changes(table.read_changes(second_cut))
    assert rows == {2: None}
    assert merge_changes(table.read_changes(cursor))[0] == {}


def test_changes_have_optimizer_state_and_expiry_times(client, table_name):
    optimizer = slotkv.Adagrad(initial_accumulator=0.5)
    table = client.create_table(table_name, "float32", 2, optimizer=optimizer)
    cut = client.take_cut()
    start_time = time.time()
    table.put_rows([1], np.zeros((1, 2), np.float32), ttl=3600)
    table.apply_gradients([2], np.array([[2, 3]], np.float32), 1)
    changes = {
        row_id: (state.tolist(), expiry_time_ms / 1000)
        for batch in table.read_changes(cut)
        for row_id, state, expiry_time_ms in zip(
            batch.ids, batch.optimizer_state, batch.expiry_times_ms, strict=True)
    }
    assert changes[1][0] == [0.5, 0.5]
    assert start_time - 2 < changes[1][1] - 3600 < time.time() + 2
    assert changes[2] == ([4.5, 9.5], 0)


def test_an_expired_row_is_a_delete(client, table):
    cut = client.take_cut()
    table.put_rows([1], np.ones((1, 4), np.float32), ttl=0.001)
    while table.get_rows([1])[1].any():
        pass
    assert merge_changes(table.read_changes(cut))[0] == {1: None}


def test_continues_from_the_cursor_of_a_batch(client, table_name):
    table = client.create_table(table_name, "uint8", 2**20)
    cursor = client.take_cut()
    table.put_rows(range(24), np.arange(24, dtype=np.uint8).repeat(2**20).reshape(24, -1))
    end = client.take_cut()
    ids = []
    while len(ids) < 24:
        batch = next(table.read_changes(cursor, end))
        assert len(batch.ids) < 24 and np.all(batch.rows == batch.ids[:, None])
        ids += batch.ids.tolist()
        cursor = batch.cursor
    assert sorted(ids) == list(range(24))
    assert_equal_positions(table, cursor, end)
    client.drop_table(table_name)


def test_cursor_of_another_version_has_expired(client, table):
    rows = np.ones((1, 4), "float32")
    cut = client.take_cut()
    version = client.create_version(table.name, "float32", 4)
    _, old_cursor = merge_changes(table.read_changes(cut, until=client.take_cut()))
    _, staged_cursor = merge_changes(version.read_changes(cut))
    client.publish([version])
    published = client.open_table(table.name)
    published.put_rows([1], rows)
    with pytest.raises(slotkv.CursorExpiredError):
        next(published.read_changes(old_cursor))
    for cursor in cut, staged_cursor:
        assert list(merge_changes(published.read_changes(cursor))[0]) == [1]


def test_async_client_reads_changes_of_wide_ids(shared_cluster, table_name):
    async def read_batches():
        async with slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120) as client:
            table = await client.create_table(table_name, "int8", 1, id_bytes=16)
            cut = await client.take_cut()
            await table.put_rows([b"a" * 16], np.ones((1, 1), np.int8))
            await table.delete_rows([b"b" * 16])
            return [batch async for batch in table.read_changes(cut)]

    assert merge_changes(asyncio.run(read_batches()))[0] == {b"a" * 16: [1], b"b" * 16: None}


def test_refuses_invalid_cursors_and_dropped_tables(client, table):
    first_cut = client.take_cut()
    table.put_rows([1], np.ones((1, 4), np.float32))
    second_cut = client.take_cut()
    for cursor in b"", first_cut[:-1], first_cut[:100] + b"\x7f\x7f" + first_cut[102:]:
        with pytest.raises(ValueError, match="since is not a result of take_cut"):
            next(table.read_changes(cursor))
    with pytest.raises(TypeError, match="until must be bytes, not str"):
        next(table.read_changes(first_cut, "now"))
    with pytest.raises(ValueError, match="until precedes since"):
        next(table.read_changes(second_cut, first_cut))
    client.drop_table(table.name)
    with pytest.raises(slotkv.TableDroppedError):
        next(table.read_changes(second_cut))


def test_a_cut_names_an_unavailable_slot(client, table, pause_nodes):
    cut = client.take_cut()
    with pause_nodes():
        with pytest.raises(slotkv.RequestTimeoutError, match="slot 0 is unavailable"):
            client.take_cut(timeout=0.05)
        with pytest.raises(slotkv.RequestTimeoutError):
            next(table.read_changes(cut, timeout=0.05))
