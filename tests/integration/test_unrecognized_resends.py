"""Resends that look like new writes (journal/bugs/frontend/resends-that-look-new.md)."""

import socket

import pytest

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import TIMEOUT_SECONDS, wait_until
from harness.wire import encode_command
from test_lost_replies import (OBSERVER, OK, RECEIVER, REFUSAL, execute_command, execute_once,
                               start_cluster)


@pytest.mark.parametrize("cause", [
    pytest.param(cause, marks=mark_known_bug("a new write looks the same"))
    for cause in ("other_address", "proxy", "equal_write")] + ["none"])
def test_resend_is_refused(cluster, cause):
    [key] = start_cluster(cluster)
    command = (b"SET", key, b"value")
    with cluster.open_socket(RECEIVER) as connection:
        connection.sendall(encode_command(*command))
        assert connection.recv(len(OK), 0 if cause == "proxy" else socket.MSG_PEEK) == OK
    wait_until(lambda: cluster.connect_to_node(OBSERVER).delete(key))
    if cause == "equal_write":
        assert execute_once(cluster, *command) == REFUSAL
    source_host = "127.0.0.2" if cause == "other_address" else "127.0.0.1"
    with socket.create_connection(("127.0.0.1", cluster.base_port + OBSERVER), TIMEOUT_SECONDS,
                                  (source_host, 0)) as connection:
        reply = execute_command(connection, *command)
    with expect_known_bug():
        assert reply == REFUSAL
