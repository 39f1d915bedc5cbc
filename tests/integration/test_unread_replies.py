"""Without a fault, a client that sends a whole pipeline before it reads gets no error."""

import concurrent.futures
import socket

import pytest

from harness.programs import KIB, MIB
from harness.wire import encode_command
from test_lost_replies import OK

LARGE_VALUE = bytes(300 * KIB)  # Its reply closes the client's receive window.


@pytest.mark.parametrize("has_other_writer", [False, True])
def test_writes_run_behind_a_large_unread_reply(cluster, has_other_writer):
    cluster.create(memory=512 * MIB, cores=1)
    cluster.wait_until_settled()
    client = cluster.connect_to_node()
    assert client.set("large", LARGE_VALUE)

    def overflow_recent_writes():
        for begin in range(0, 40_000, 1000):
            pipeline = client.pipeline(transaction=False)
            for index in range(begin, begin + 1000):
                pipeline.set(index, "")
            pipeline.execute()

    overflow_recent_writes()
    for node in range(3):
        with cluster.open_socket(node) as connection, connection.makefile("rb") as reader:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 64 * KIB)
            connection.sendall(b"GET large\r\n")
            connection.recv(1, socket.MSG_PEEK)
            if has_other_writer:
                overflow_recent_writes()
            connection.sendall(b"".join(
                encode_command(b"SET", b"key%d-%d" % (node, index), bytes(15 * KIB))
                for index in range(400)))
            assert reader.readline() == b"$%d\r\n" % len(LARGE_VALUE)
            assert reader.read(len(LARGE_VALUE) + 2) == LARGE_VALUE + b"\r\n"
            assert {reader.readline() for _ in range(400)} == {OK}


def test_two_long_pipelines_of_one_address_succeed(cluster):
    cluster.create(memory=512 * MIB)
    cluster.wait_until_settled()

    def run_pipeline(node):
        pipeline = cluster.connect_to_node(node).pipeline(transaction=False)
        for index in range(60_000):
            pipeline.set(f"key{node}-{index}", bytes(100))
        return pipeline.execute(raise_on_error=False)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        for replies in pool.map(run_pipeline, range(2)):
            assert {str(reply) for reply in replies} == {"True"}
