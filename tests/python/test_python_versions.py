"""Versions of tables: staging, publication, rollback and their guards."""

import asyncio
import concurrent.futures
import pickle
import threading

import numpy as np
import pytest

import slotkv
from harness.programs import wait_until

IDS = np.arange(200)


def stage_version(client, name, value):
    version = client.create_version(name, "float32", 1)
    version.put_rows(IDS, np.full((len(IDS), 1), value, np.float32))
    return version


def read_values(client, *tables):
    results = client.get_rows([(table, IDS) for table in tables])
    assert all(found.all() for _, found in results)
    return {value for rows, _ in results for value in rows.ravel().tolist()}


def list_states(client, name):
    return [state for _, state in client.list_versions(name)]


def test_publication_and_rollback(client, table_name):
    first = stage_version(client, table_name, 1)
    with pytest.raises(slotkv.TableNotFoundError):
        client.open_tables([table_name])
    assert table_name not in [table.name for table in client.list_tables()]
    client.publish([first], expected=[])
    second = stage_version(client, table_name, 2)
    assert read_values(client, client.open_table(table_name)) == {1}
    assert read_values(client, client.open_table(f"{table_name}@{second.version}")) == {2}

    for _ in range(2):
        client.publish([second], expected=[first])
    assert list_states(client, table_name) == ["replaced", "live"]
    assert client.create_table(table_name, "float32", 1).version == second.version
    for write in (lambda: first.put_rows([0], [[5]]), lambda: first.delete_rows(IDS)):
        with pytest.raises(slotkv.TableReplacedError):
            write()
    assert pickle.loads(pickle.dumps(first)).get_rows(0)[0] == 1

    client.publish([first])
    assert read_values(client, *client.open_tables([table_name, table_name])) == {1}
    first.put_rows([0], [[5]])
    assert list_states(client, table_name) == ["live", "replaced"]


def test_published_version_is_not_dropped_by_mistake(client, table):
    staged = stage_version(client, table.name, 1)
    with pytest.raises(slotkv.ConflictError, match="is published"):
        client.drop_version(table)
    client.publish([staged])
    with pytest.raises(slotkv.ConflictError, match="has 2 versions"):
        client.drop_table(table.name)
    client.drop_version(table)
    with pytest.raises(slotkv.TableDroppedError):
        table.get_rows(IDS)
    with pytest.raises(slotkv.TableNotFoundError):
        client.publish([table])
    assert read_values(client, client.open_table(table.name)) == {1}
    client.drop_table(table.name)
    assert client.list_versions(table.name) == []


def test_refused_publication_changes_no_name(client, table):
    first, second = (stage_version(client, table.name, value) for value in (1, 2))
    other = stage_version(client, table.name + "_other", 1)
    for versions, expected, error_class, message in [
        ([], None, ValueError, "0 tables"),
        ([first] * 513, None, ValueError, "513 tables"),
        ([other, first, second], None, ValueError, "occurs twice"),
        ([other, table.name], None, TypeError, "must be a table"),
        ([other, first], [second], slotkv.ConflictError, f"expected {second.version}"),
        ([other, first], [], slotkv.ConflictError, "expected none"),
        ([other], [table], ValueError, "not in the publication"),
    ]:
        with pytest.raises(error_class, match=message):
            client.publish(versions, expected=expected)
    assert list_states(client, table.name) == ["live", "staged", "staged"]
    assert list_states(client, other.name) == ["staged"]


def test_one_of_concurrent_conditional_publications_wins(client, table):
    versions = [stage_version(client, table.name, value) for value in range(4)]
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        calls = [executor.submit(client.publish, [item], expected=[table]) for item in versions]
    [winner] = [version for version, call in zip(versions, calls)
                if not isinstance(call.exception(), slotkv.ConflictError)]
    assert client.open_table(table.name).version == winner.version


def test_no_request_mixes_versions(client, table_name):
    names = [f"{table_name}_{index}" for index in range(3)]
    models = [[stage_version(client, name, value) for name in names] for value in range(2)]
    client.publish(models[1])
    is_finished = threading.Event()
    results = []

    def rank_items():
        while not is_finished.is_set():
            results.append(read_values(client, *client.open_tables(names)))

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        ranker = executor.submit(rank_items)
        try:
            for value in [0, 1] * 4:
                client.publish(models[value])
                wait_until(lambda: ranker.done() or results[-1:] == [{value}])
        finally:
            is_finished.set()
    ranker.result()
    assert {len(values) for values in results} == {1}


def test_async_client(shared_cluster, table):
    async def replace_table():
        async with slotkv.AsyncClient(shared_cluster.seed, password="", timeout=120) as client:
            [old] = await client.open_tables([table.name])
            staged = await client.create_version(table.name, "float16", 2, optimizer=slotkv.Sgd())
            assert await client.warm_version(staged) == 0
            await client.publish([staged], expected=[old])
            await client.drop_version(old)
            [(version, state)] = await client.list_versions(table.name)
            assert (version.dimension, version.optimizer, state) == (2, slotkv.Sgd(), "live")

    asyncio.run(replace_table())
