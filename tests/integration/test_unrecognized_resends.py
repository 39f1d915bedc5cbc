"""Resends that look like new writes (journal/bugs/frontend/resends-that-look-new.md)."""

import socket

import pytest

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import wait_until
from harness.wire import encode_command
from test_lost_replies import (OBSERVER, OK, RECEIVER, REFUSAL, connect_from_host,
                               execute_command, execute_once, start_cluster)


@pytest.mark.parametrize("cause", [
    pytest.param(cause, marks=mark_known_bug("a new write looks the same"))
    for cause in ("proxy", "equal_write")] + ["other_address", "none"])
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
    with connect_from_host(cluster, source_host) as connection:
        reply = execute_command(connection, *command)
    with expect_known_bug():
        assert reply == REFUSAL


@mark_known_bug("a reply that its client does not take may be lost")
def test_slow_reader_does_not_refuse_the_equal_write_of_another_host(cluster):
    [key] = start_cluster(cluster)
    observer = cluster.connect_to_node(OBSERVER)
    observer.set("large", bytes(500_000))
    command = (b"SET", key, b"value")
    with cluster.open_socket(RECEIVER) as slow_reader:
        slow_reader.sendall(encode_command(b"GET", b"large") + encode_command(*command))
        wait_until(lambda: observer.delete(key))
        with connect_from_host(cluster, "127.0.0.2") as connection:
            reply = execute_command(connection, *command)
    with expect_known_bug():
        assert reply == OK


def test_other_addresses_share_one_refusal_and_leave_one_for_the_resend(cluster):
    [key] = start_cluster(cluster)
    command = (b"SET", key, b"value")
    with cluster.open_socket(RECEIVER) as connection:
        connection.sendall(encode_command(*command))
        assert connection.recv(len(OK), socket.MSG_PEEK) == OK
    observer = cluster.connect_to_node(OBSERVER)
    for source_host, expected_reply in [("127.0.0.2", REFUSAL), ("127.0.0.2", OK),
                                        ("127.0.0.3", OK), ("127.0.0.1", REFUSAL),
                                        ("127.0.0.1", OK)]:
        observer.delete(key)
        with connect_from_host(cluster, source_host) as connection:
            assert execute_command(connection, *command) == expected_reply
