"""The unauthenticated connections of one address do not displace those of another."""

import contextlib
import socket

import pytest

from harness.programs import TIMEOUT_SECONDS, wait_until

PASSWORD = "password-5521"


def open_foreign_socket(cluster):
    return socket.create_connection(("127.0.0.1", cluster.base_port), TIMEOUT_SECONDS,
                                    source_address=("127.0.0.2", 0))


@pytest.mark.parametrize("limit, connection_count", [("connections", 60), ("buffers", 600)])
def test_oldest_connection_of_another_address_is_not_evicted(cluster, limit, connection_count):
    cluster.programs.environment["SLOTKV_PASSWORD"] = PASSWORD
    options = {"server_option": "max_connections=50"} if limit == "connections" else {}
    cluster.create(cores=1, **options)
    monitor = cluster.connect_to_node(0, password=PASSWORD)
    monitor.ping()
    with contextlib.ExitStack() as stack:
        connection = stack.enter_context(cluster.open_socket())
        connection.sendall(b"AUTH ")
        for _ in range(connection_count):
            stack.enter_context(open_foreign_socket(cluster)).sendall(b"AUTH " + b"x" * 3000)
        wait_until(lambda: monitor.info()["evicted_unauthenticated_clients"] > 0)
        connection.sendall(PASSWORD.encode() + b"\r\n")
        assert connection.recv(100) == b"+OK\r\n"
