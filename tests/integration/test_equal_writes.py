"""Without a fault, the guard against resends refuses none of a client's equal RESP writes."""

import concurrent.futures
import contextlib
import random
import socket
import struct
import time

import pytest

from harness.programs import MIB, wait_until
from harness.wire import encode_command

COMMANDS = [("SET", "a"), ("SET", "a", "EX", 100), ("SET", "b", "NX"), ("GETSET", "c"),
            ("EXPIRE", 100), ("DEL",)]
EXCHANGES = [((b"SET", b"key", b"value"), b"+OK\r\n"), ((b"DEL", b"key"), b":1\r\n")]
# The fields tcpi_segs_out, tcpi_data_segs_in and tcpi_data_segs_out of struct tcp_info.
TCP_SEGMENT_COUNTS = struct.Struct("136xI12xII")


@pytest.fixture
def small_cluster(cluster):
    cluster.create(memory=64 * MIB, server_option="leader-balancing=off")
    cluster.wait_until_settled()
    return cluster


@pytest.mark.parametrize("connection_count, pipeline_length, key_count, round_count",
                         [(300, 1, 1, 20), (20, 50, 10, 10), (60, 300, 1, 2),
                          (4, 10_000, 5_000, 1)])
def test_concurrent_equal_writes_succeed(
    small_cluster, connection_count, pipeline_length, key_count, round_count
):
    def write_randomly(index):
        generator = random.Random(index)
        with small_cluster.connect_to_node(index % 3) as client:
            for _ in range(round_count):
                pipeline = client.pipeline(transaction=False)
                for name, *arguments in generator.choices(COMMANDS, k=pipeline_length):
                    pipeline.execute_command(name, generator.randrange(key_count), *arguments)
                assert len(pipeline.execute(raise_on_error=True)) == pipeline_length

    with concurrent.futures.ThreadPoolExecutor(connection_count) as pool:
        list(pool.map(write_randomly, range(connection_count)))


def test_equal_writes_succeed_while_connections_move_between_cores(small_cluster):
    deadline = time.monotonic() + 8  # Uneven pipelines cause hundreds of moves in this time.

    def write_until_deadline(index):
        generator = random.Random(index)
        with small_cluster.open_socket() as client, client.makefile("rb") as reader:
            while time.monotonic() < deadline:
                keys = generator.choices(range(500), k=generator.choice((1, 1, 5, 50)))
                client.sendall(b"".join(
                    generator.choice((b"SET %d value\r\n", b"DEL %d\r\n")) % key for key in keys))
                for _ in keys:
                    assert reader.readline() in (b"+OK\r\n", b":0\r\n", b":1\r\n")

    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        list(pool.map(write_until_deadline, range(12)))
    print("moved_clients:", small_cluster.connect_to_node().info()["moved_clients"])


def test_equal_pipelines_of_many_connections_do_not_run_one_by_one(small_cluster):
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(small_cluster.open_socket(index % 3))
                   for index in range(900)]
        for _ in range(3):
            for client in clients:
                client.sendall(encode_command(b"SET", b"key", b"") + encode_command(b"DEL", b"key"))
            for client in clients:
                with client.makefile("rb") as reader:
                    assert reader.readline() == b"+OK\r\n"
                    assert reader.readline() in (b":0\r\n", b":1\r\n")


def count_segments(client):
    """Returns the socket's received data segments and its sent segments without data."""
    info = client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_SEGMENT_COUNTS.size)
    sent_count, received_data_count, sent_data_count = TCP_SEGMENT_COUNTS.unpack(info)
    return received_data_count, sent_count - sent_data_count


def is_reply_acknowledged_at_once(client, command, expected_reply):
    initial_data_count, initial_acknowledgement_count = count_segments(client)
    client.sendall(encode_command(*command))
    with client.makefile("rb") as reader:
        assert reader.readline() == expected_reply
    data_count, acknowledgement_count = count_segments(client)
    return (data_count >= initial_data_count + 2
            and acknowledgement_count > initial_acknowledgement_count)


def test_connections_of_a_pool_do_not_await_delayed_acknowledgements(small_cluster):
    """A reply in two segments is acknowledged when it is read, and a single one after 40 ms."""
    with contextlib.ExitStack() as stack:
        pool = [stack.enter_context(small_cluster.open_socket(0)) for _ in range(3)]

        def count_late_acknowledgements(round_count):
            return sum(not is_reply_acknowledged_at_once(client, *exchange)
                       for client in round_count * pool for exchange in EXCHANGES)

        # A connection gets two segments only after a write has awaited one of its replies.
        wait_until(lambda: count_late_acknowledgements(20) == 0)
        assert count_late_acknowledgements(67) < 40


@pytest.mark.parametrize("ending", ["close", "half_close", "quit"])
def test_equal_writes_of_short_connections_succeed(small_cluster, ending):
    for index, (command, expected_reply) in enumerate(50 * EXCHANGES):
        with small_cluster.open_socket(index % 3) as client, client.makefile("rb") as reader:
            client.sendall(encode_command(*command))
            if ending == "half_close":
                client.shutdown(socket.SHUT_WR)
            assert reader.readline() == expected_reply
            if ending == "quit":
                client.sendall(encode_command(b"QUIT"))
                assert reader.read() == b"+OK\r\n"
