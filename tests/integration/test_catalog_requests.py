"""A catalog command takes effect at most once, and only on the tables that its caller meant."""

import asyncio
import threading

import numpy
import pytest

from harness.batch_proxy import open_batch_proxy
from harness.bulk import connect_native_client, get_error, import_client_package
from harness.catalog import (
    CATALOG_OK, CATALOG_UNAVAILABLE, CHANGE_CATALOG, DROP_TABLE, FORGET_TABLE, READ_CATALOG,
    execute_command, query_catalog, read_tables, send_request
)
from harness.programs import TIMEOUT_SECONDS, wait_until
from harness.wire import encode_frame, read_frame

CATALOG_CONFLICT = 4
ETCD = 3


@pytest.fixture
def slotkv():
    return import_client_package()


@pytest.fixture
def client(cluster):
    cluster.create(cores=1)
    cluster.wait_until_settled()
    with connect_native_client(cluster) as client:
        yield client


def list_ids(cluster, name="items"):
    return [table.id for table in read_tables(cluster, name)]


def deliver_command(cluster, body):
    """Sends the body of an earlier frame to node 1 until it has a result. Returns the status."""
    def get_status():
        with cluster.open_socket(1) as connection:
            connection.sendall(encode_frame(CHANGE_CATALOG, body))
            return read_frame(connection.makefile("rb"))[1][0]

    wait_until(lambda: get_status() != CATALOG_UNAVAILABLE)
    return get_status()


def test_refused_drop_stays_refused_after_a_restart(cluster, client, slotkv):
    table = client.create_table("items", "int8", 1)
    version = client.create_version("items", "int8", 1)
    commands = []
    with open_batch_proxy(cluster) as proxy, slotkv.Client(proxy.seed, password="") as dropper:
        proxy.filter_write = lambda body: commands.append(body) or True
        with pytest.raises(slotkv.ConflictError):
            dropper.drop_table("items")
    client.drop_version(version)
    cluster.run_local("stop")
    cluster.run_local("start")
    assert deliver_command(cluster, commands[0]) == CATALOG_CONFLICT
    table.put_rows([1], [[1]])


def test_further_attempt_gets_its_result_without_etcd(cluster, client):
    client.create_table("items", "int8", 1)
    identity = (12345, query_catalog(cluster).version, 0)
    reply = execute_command(cluster, FORGET_TABLE, 1, *identity)
    cluster.kill_processes(ETCD)
    assert reply.status == CATALOG_OK
    assert send_request(cluster, 0, CHANGE_CATALOG, FORGET_TABLE, 1, *identity) == reply


def test_cancelled_publication_is_not_sent(cluster, client, slotkv):
    client.create_table("items", "int8", 1)
    is_query_held, may_continue = threading.Event(), threading.Event()

    def hold_query(body):
        is_query_held.set()
        return may_continue.wait(TIMEOUT_SECONDS)

    async def cancel_publication(proxy, publisher):
        early = await publisher.create_version("items", "int8", 1)
        proxy.filtered_types, proxy.filter_write = {READ_CATALOG}, hold_query
        task = asyncio.create_task(publisher.publish([early]))
        await asyncio.to_thread(is_query_held.wait, TIMEOUT_SECONDS)
        task.cancel()
        await asyncio.wait([task])
        client.publish([client.create_version("items", "int8", 2)])
        may_continue.set()

    with open_batch_proxy(cluster) as proxy:
        publisher = slotkv.AsyncClient(proxy.seed, password="", timeout=TIMEOUT_SECONDS)
        asyncio.run(cancel_publication(proxy, publisher))  # Also waits for the call's thread.
        asyncio.run(publisher.close())
    assert client.open_table("items").dimension == 2


def test_async_calls_copy_their_lists(cluster, client, slotkv):
    async def run_calls():
        async with slotkv.AsyncClient(cluster.seed, password="", timeout=TIMEOUT_SECONDS) as other:
            expected = [await other.create_table("items", "int8", 1)]
            versions = [await other.create_version("items", "int8", 2)]
            names, batches = ["items"], [numpy.ones((1, 3), "int8")]
            calls = [other.publish(versions, expected=expected), other.open_tables(names),
                     other.import_batches("users", batches)]
            for arguments in (expected, versions, names, batches):
                arguments.clear()
            _, [items], users = [await call for call in calls]
            return items.dimension, users.dimension

    assert asyncio.run(run_calls()) == (2, 3)


def test_drop_of_a_reused_name_needs_a_choice(cluster, client, slotkv):
    client.create_table("items", "int8", 1)
    execute_command(cluster, DROP_TABLE, *list_ids(cluster), 0)
    table = client.create_table("items", "int8", 1)
    client.create_version("items", "int8", 1)
    table_ids = old_id, new_id, _ = list_ids(cluster)
    with pytest.raises(slotkv.ConflictError, match=f"drop items@{old_id}"):
        client.drop_table("items")
    assert f"--expected items@{new_id}" in get_error(
        cluster, "table", "drop", "items", "--all-versions")
    assert list_ids(cluster) == table_ids

    cluster.run_cli("table", "drop", "items", "--all-versions", "--expected", f"items@{old_id}")
    assert list_ids(cluster) == table_ids[1:]
    cluster.run_cli("table", "drop", "items", "--all-versions", "--expected", f"items@{new_id}")
    assert list_ids(cluster) == []

    later_table = client.create_table("items", "int8", 1)
    client.drop_table(table)
    later_table.put_rows([1], [[1]])
    client.drop_table(later_table)
    assert list_ids(cluster) == []


def test_python_drop_returns_although_its_last_request_fails(cluster, client, slotkv):
    table = client.create_table("items", "int8", 1)
    with (open_batch_proxy(cluster) as proxy,
          slotkv.Client(proxy.seed, password="", timeout=10) as dropper):
        proxy.filter_write = lambda body: body[0] != FORGET_TABLE
        dropper.drop_table("items")
    with pytest.raises(slotkv.TableDroppedError):
        table.get_rows([1])
