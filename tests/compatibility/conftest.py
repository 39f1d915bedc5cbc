import contextlib
import socket

import pytest

from released_rows import ARCHIVE_PEER_PORTS


@pytest.fixture
def closed_archive_ports():
    """Keeps the archived nodes' ports closed, since a node that has moved probes its old one."""
    with contextlib.ExitStack() as stack:
        for port in ARCHIVE_PEER_PORTS:
            bound_socket = stack.enter_context(socket.socket())
            bound_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
            bound_socket.bind(("127.0.0.1", port))
        yield
