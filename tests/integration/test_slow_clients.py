"""Clients that never read, or that exceed the connection limit, cost bounded memory."""

import concurrent.futures
import contextlib
import itertools
import time

import pytest
import redis

from harness.bench import Bench
from harness.programs import MAX_VALUE_BYTES, MIB, wait_until
from harness.wire import KeyStatus, encode_command, encode_get_frame, read_results

MEMORY_BYTES = 128 * MIB
ROW = bytes(range(256)) * 2
LARGE_VALUE = bytes(range(256)) * (MAX_VALUE_BYTES // 256)


@pytest.fixture
def key(cluster):
    """A key of node 0 that holds LARGE_VALUE."""
    cluster.create(memory=MEMORY_BYTES)
    cluster.wait_until_settled()
    key = cluster.list_keys_of_leader(0, 1)[0]
    assert cluster.connect_to_node().set(key, LARGE_VALUE)
    return key


def send_until_blocked(connection, request):
    """Repeats `request` until the server stops reading or closes the connection."""
    connection.settimeout(0.2)
    requests = request * (MIB // len(request))
    with pytest.raises((TimeoutError, ConnectionError)):
        for _ in range(2 * MEMORY_BYTES // MIB):
            connection.sendall(requests)


def open_blocked_connections(cluster, key, protocol, connection_count):
    """Returns connections that have requested the value of `key` endlessly and read nothing."""
    request = encode_command(b"GET", key) if protocol == "resp" else encode_get_frame([key] * 1000)
    connections = [cluster.open_socket() for _ in range(connection_count)]
    with concurrent.futures.ThreadPoolExecutor(connection_count) as executor:
        list(executor.map(send_until_blocked, connections, [request] * connection_count))
    return connections


@pytest.mark.parametrize("protocol", ["resp", "batch"])
@pytest.mark.parametrize("connection_count", [1, 40, 100])
def test_clients_that_never_read_do_not_block_others_or_grow_memory(
    cluster, key, protocol, connection_count
):
    connections = open_blocked_connections(cluster, key, protocol, connection_count)
    client = cluster.connect_to_node()
    for other_key in cluster.list_keys_of_leader(0, 10, "other"):
        assert client.set(other_key, b"small")
        assert client.get(other_key) == b"small"
        assert client.set(other_key, LARGE_VALUE)
        assert client.get(other_key) == LARGE_VALUE
    assert cluster.get_peak_resident_bytes(0) <= MEMORY_BYTES
    for connection in connections:
        connection.close()


def test_cache_borrows_idle_reserves_and_returns_them_under_pressure(cluster):
    def fill_cache():
        for key in keys:
            assert client.get(key) == value
        return client.info()["cache_loan_bytes"]

    memory_bytes = 256 * MIB
    cluster.create(cores=1, memory=memory_bytes, disk=1024 * MIB,
                   server_option="leader-balancing=off")
    cluster.wait_until_settled()
    client = cluster.connect_to_node()
    value = LARGE_VALUE[: MIB // 4]
    keys = cluster.list_keys_of_leader(0, 800)
    for key in keys:
        assert client.set(key, value)
    wait_until(lambda: fill_cache() > 0)

    connections = open_blocked_connections(cluster, keys[0], "batch", 100)
    Bench(cluster, "durable_write", key_count=100_000).run_command("load")
    assert cluster.get_peak_resident_bytes(0) <= memory_bytes
    for connection in connections:
        connection.close()
    fill_cache()


def test_replies_larger_than_memory_arrive_intact(cluster, key):
    reply_count = 2 * MEMORY_BYTES // len(LARGE_VALUE)
    with cluster.open_socket() as connection, connection.makefile("rb") as reader:
        connection.sendall(encode_command(b"GET", key) * reply_count)
        expected_reply = b"$%d\r\n%s\r\n" % (len(LARGE_VALUE), LARGE_VALUE)
        assert all(reader.read(len(expected_reply)) == expected_reply for _ in range(reply_count))
    with cluster.open_socket() as connection, connection.makefile("rb") as reader:
        connection.sendall(encode_get_frame([key] * reply_count))
        assert set(read_results(reader, reply_count)) == {(KeyStatus.OK, LARGE_VALUE)}
    assert cluster.get_peak_resident_bytes(0) <= MEMORY_BYTES


def execute_pipeline(cluster, pair_count, value):
    """redis-py sends a whole pipeline before it reads any reply."""
    read_key, written_key = cluster.list_keys_of_leader(0, 2)
    pipeline = cluster.connect_to_node().pipeline(transaction=False).set(read_key, value)
    for _ in range(pair_count):
        pipeline.set(written_key, value).get(read_key)
    return pipeline.execute()[1:]


def test_long_pipeline_completes(cluster):
    cluster.create(memory=1024 * MIB)
    cluster.wait_until_settled()
    assert execute_pipeline(cluster, 50_000, ROW) == [True, ROW] * 50_000


def test_pipeline_above_the_budget_is_refused_with_a_logged_cause(cluster, key):
    with pytest.raises(redis.ResponseError, match="UNAVAILABLE this connection stalled"):
        execute_pipeline(cluster, 1000, LARGE_VALUE[:100_000])
    assert any("does not read its replies" in log for log in cluster.read_node_logs().values())
    assert cluster.get_peak_resident_bytes(0) <= MEMORY_BYTES


def test_connections_above_the_limit_are_refused_until_one_closes(cluster):
    def try_connect():
        try:
            client = cluster.connect_to_node(single_connection_client=True)
            return client if client.ping() else None
        except redis.ConnectionError:
            return None

    cluster.create(server_option="max-connections=8")
    clients = [wait_until(try_connect) for _ in range(8)]
    with cluster.open_socket() as connection:
        assert b"max number of clients" in connection.makefile("rb").readline()
    assert all(client.ping() for client in clients)
    clients.pop().connection.disconnect()
    wait_until(try_connect)


def test_client_that_reads_steadily_is_not_closed_while_others_wait_for_memory(cluster, key):
    def read_values():
        """Returns None, or the longest of this client's pauses if the node has closed it."""
        with cluster.open_socket() as connection:
            connection.sendall(encode_command(b"GET", key) * 12)
            remaining_bytes, max_pause = 12 * len(b"$1048576\r\n" + LARGE_VALUE + b"\r\n"), 0
            for read_index in itertools.count():
                start_time = time.monotonic()
                time.sleep(0.025 if read_index < 80 else 0)
                max_pause = max(max_pause, time.monotonic() - start_time)
                with contextlib.suppress(ConnectionError):
                    if data := connection.recv(65536):
                        if not (remaining_bytes := remaining_bytes - len(data)):
                            return None
                        continue
                return max_pause

    def write_values():
        client = cluster.connect_to_node()
        while not all(reader.done() for reader in readers):
            with contextlib.suppress(redis.ConnectionError, redis.ResponseError):
                client.set(key, LARGE_VALUE)

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        readers = [executor.submit(read_values) for _ in range(8)]
        writers = [executor.submit(write_values) for _ in range(8)]
    for writer in writers:
        writer.result()
    pauses = [reader.result() for reader in readers if reader.result() is not None]
    # A busy machine can stall a client, which the node may then close.
    assert all(pause > 0.1 for pause in pauses)
