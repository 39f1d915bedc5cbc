"""A client without a password can neither crash a node nor keep others out."""

import contextlib
import resource
import socket

from harness.monitoring import get_metrics_address
from harness.programs import MIB, TIMEOUT_SECONDS


def open_http_socket(address):
    host, port = address.split(":")
    return socket.create_connection((host, port), TIMEOUT_SECONDS)


@contextlib.contextmanager
def limit_stack(limit_bytes):
    """Sets the stack size of the threads of the processes that start meanwhile."""
    limits = resource.getrlimit(resource.RLIMIT_STACK)
    resource.setrlimit(resource.RLIMIT_STACK, (limit_bytes, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, limits)


def test_long_range_header_does_not_overflow_the_stack(cluster):
    with limit_stack(2 * MIB):  # What glibc uses if the limit is `unlimited`.
        cluster.create()
    with open_http_socket(get_metrics_address(cluster, 0)) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\nRange: bytes=" + b"1" * 8000 + b"-\r\n\r\n")
        assert connection.makefile("rb").readline() == b"HTTP/1.1 200 OK\r\n"


def test_incomplete_http_requests_do_not_delay_others(cluster):
    cluster.create()
    address = get_metrics_address(cluster, 0)
    with contextlib.ExitStack() as stack:
        for _ in range(100):
            stack.enter_context(open_http_socket(address)).sendall(b"G")
        # Four threads that wait 1 s for each of those connections would take 25 s.
        with open_http_socket(address) as connection:
            connection.settimeout(15)
            connection.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
            assert connection.makefile("rb").readline() == b"HTTP/1.1 200 OK\r\n"
