"""TLS connections that never finish their handshake do not keep clients out of a full node."""

import contextlib
import socket
import ssl

import pytest

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import TIMEOUT_SECONDS, wait_until

MAX_CONNECTION_COUNT = 50
PARTIAL_CLIENT_HELLO = b"\x16\x03\x01\x02\x00\x01"


class TlsNode:
    """Node 0 of a cluster that requires TLS and no password."""

    def __init__(self, cluster, stack):
        cluster.create(tls=True, cores=1, server_option=f"max_connections={MAX_CONNECTION_COUNT}")
        self.ca_path = cluster.directory / "tls" / "ca.pem"
        self.cluster = cluster
        self.stack = stack
        self.monitor = cluster.connect_to_node(ssl=True, ssl_ca_certs=self.ca_path)
        self.monitor.ping()

    def count_connections(self):
        info = self.monitor.info()
        return info["total_connections_received"] + info["rejected_connections"]

    def open_socket(self, host):
        return socket.create_connection(
            ("127.0.0.1", self.cluster.base_port), TIMEOUT_SECONDS, source_address=(host, 0))

    def open_stalled_sockets(self, count, host="127.0.0.1", data=PARTIAL_CLIENT_HELLO):
        expected_count = self.count_connections() + count
        for _ in range(count):
            self.stack.enter_context(self.open_socket(host)).sendall(data)
        wait_until(lambda: self.count_connections() >= expected_count)

    def open_client_socket(self, host="127.0.0.1"):
        """Returns a socket whose handshake starts with its first request."""
        return self.stack.enter_context(ssl.create_default_context(cafile=self.ca_path).wrap_socket(
            self.open_socket(host), server_hostname="127.0.0.1", do_handshake_on_connect=False))


@pytest.fixture
def node(cluster):
    with contextlib.ExitStack() as stack:
        yield TlsNode(cluster, stack)


def assert_served(connection):
    connection.sendall(b"PING\r\n")
    assert connection.recv(100) == b"+PONG\r\n"


@pytest.mark.parametrize("data", [b"", PARTIAL_CLIENT_HELLO], ids=["silent", "partial"])
def test_node_without_a_password_evicts_stalled_handshakes(node, data):
    node.open_stalled_sockets(2 * MAX_CONNECTION_COUNT, "127.0.0.2", data)
    assert_served(node.open_client_socket())


def test_handshake_authenticates_a_client_that_sends_no_request(node):
    connection = node.open_client_socket()
    connection.do_handshake()
    node.open_stalled_sockets(2 * MAX_CONNECTION_COUNT)
    wait_until(lambda: node.monitor.info()["unauthenticated_clients"] == 0)
    assert_served(connection)


def test_next_handshake_survives_the_stalled_ones_of_its_address(node):
    connection = node.open_client_socket()
    node.open_stalled_sockets(2 * MAX_CONNECTION_COUNT)
    assert node.monitor.info()["evicted_unauthenticated_clients"] > 0
    assert_served(connection)


def test_address_that_has_authenticated_survives_stalled_handshakes_of_many_others(node):
    connection = node.open_client_socket()  # The monitor has authenticated from its address.
    for index in range(2 * MAX_CONNECTION_COUNT):
        node.open_stalled_sockets(1, f"127.0.1.{index + 1}")
    assert node.monitor.info()["evicted_unauthenticated_clients"] > 0
    assert_served(connection)


def test_new_address_survives_stalled_handshakes_of_one_that_has_authenticated(node):
    connection = node.open_client_socket("127.0.0.2")
    node.open_stalled_sockets(2 * MAX_CONNECTION_COUNT)
    assert_served(connection)


@mark_known_bug("before its handshake, a client equals a stalled one", strict=False)
def test_queued_handshake_survives_the_stalled_ones_of_its_address(node):
    node.open_stalled_sockets(MAX_CONNECTION_COUNT)
    connection = node.open_client_socket()
    node.open_stalled_sockets(MAX_CONNECTION_COUNT)
    with expect_known_bug((ssl.SSLError, ConnectionError)):
        assert_served(connection)
