"""The resend of a pipeline whose writes exceed the capacity of the resend guard."""

import contextlib
import socket
import time

import pytest

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import MIB
from test_lost_replies import (OBSERVER, OK, RECEIVER, REFUSAL, connect_from_host,
                               execute_command)

WRITE_COUNT = 12_000  # The guard of a 64 MiB node holds 2,300 acknowledged writes.
KEYS = [b"key%d" % index for index in range(WRITE_COUNT)]
WRITES = [b"SET %s value\r\n" % key for key in KEYS]


@pytest.fixture
def observer(cluster):
    cluster.create(memory=64 * MIB)
    cluster.wait_until_settled()
    return cluster.connect_to_node(OBSERVER)


@contextlib.contextmanager
def connect_to_node(cluster, node):
    with cluster.open_socket(node) as connection, connection.makefile("rb") as reader:
        yield connection, reader


def send_in_pieces(connection, reader, writes, piece_length=WRITE_COUNT):
    """Returns the replies. To the node, a slow sender that reads them last looks the same."""
    replies = []
    for begin in range(0, len(writes), piece_length):
        piece = writes[begin:begin + piece_length]
        connection.sendall(b"".join(piece))
        replies += [reader.readline() for _ in piece]
    return replies


def lose_pipeline(cluster, observer, fault, piece_length=WRITE_COUNT):
    """Afterwards all WRITES have run, and their keys are deleted."""
    with connect_to_node(cluster, RECEIVER) as (connection, reader):
        assert execute_command(connection, b"SET", b"earlier", b"value") == OK
        assert set(send_in_pieces(connection, reader, WRITES, piece_length)) == {OK}
        fault(cluster, connection)
    assert run_pipeline(observer, [("DEL", key) for key in KEYS]) == [1] * WRITE_COUNT


def run_pipeline(client, commands):
    pipeline = client.pipeline(transaction=False)
    for command in commands:
        pipeline.execute_command(*command)
    return pipeline.execute()


def reset_connection(_cluster, connection):
    connection.sendall(b"PING\r\n")
    connection.recv(1, socket.MSG_PEEK)


def kill_receiver(cluster, _connection):
    cluster.kill_processes(RECEIVER)


def restart_all_nodes(cluster, _connection):
    cluster.run_local("stop")
    cluster.create()
    cluster.wait_until_settled()


@pytest.mark.parametrize("fault, first_piece_length, resend_piece_length", [
    (reset_connection, WRITE_COUNT, WRITE_COUNT), (kill_receiver, WRITE_COUNT, WRITE_COUNT),
    (restart_all_nodes, WRITE_COUNT, WRITE_COUNT), (reset_connection, 100, 150),
    (reset_connection, WRITE_COUNT, 1)])
def test_resend_revives_no_key(cluster, observer, fault, first_piece_length, resend_piece_length):
    lose_pipeline(cluster, observer, fault, first_piece_length)
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        assert set(send_in_pieces(connection, reader, WRITES, resend_piece_length)) == {REFUSAL}
        assert execute_command(connection, b"SET", b"later", b"value") == OK
    assert observer.dbsize() == 2


@pytest.mark.parametrize("reconnects", [False, True])
def test_only_the_resend_is_refused(cluster, observer, reconnects):
    lose_pipeline(cluster, observer, reset_connection)
    unsent_writes = [b"SET unsent%d value\r\n" % index for index in range(100)]
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        assert set(send_in_pieces(connection, reader, unsent_writes)) == {OK}
    for _ in range(2):  # The first resend is lost too.
        with connect_to_node(cluster, RECEIVER) as (connection, reader):
            assert set(send_in_pieces(connection, reader, WRITES[:WRITE_COUNT // 2])) == {REFUSAL}
            reset_connection(cluster, connection)
    with contextlib.ExitStack() as stack:
        connection, reader = stack.enter_context(connect_to_node(cluster, OBSERVER))
        replies = send_in_pieces(connection, reader, WRITES + unsent_writes)
        assert replies == [REFUSAL] * WRITE_COUNT + [OK] * len(unsent_writes)
        if reconnects:
            stack.close()
            connection, reader = stack.enter_context(connect_to_node(cluster, OBSERVER))
        assert set(send_in_pieces(connection, reader, WRITES)) == {OK}


def test_equal_pipelines_of_open_connections_succeed(cluster, observer):
    with connect_to_node(cluster, RECEIVER) as first, connect_to_node(cluster, OBSERVER) as second:
        for connection, reader in (first, second, first):
            assert set(send_in_pieces(connection, reader, WRITES)) == {OK}
            assert run_pipeline(observer, [("DEL", key) for key in KEYS]) == [1] * WRITE_COUNT


def test_pipelines_with_one_equal_write_keep_their_own_refusals(cluster, observer):
    lose_pipeline(cluster, observer, reset_connection)
    other_writes = WRITES[:1] + [b"SET other%d value\r\n" % index for index in range(100)]
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        assert send_in_pieces(connection, reader, other_writes) == [REFUSAL] + [OK] * 100
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        assert set(send_in_pieces(connection, reader, WRITES)[1:]) == {REFUSAL}


def test_finished_pipelines_of_an_idle_client_may_be_repeated(cluster, observer):
    def restart_when_idle(cluster, _connection):
        time.sleep(3)
        restart_all_nodes(cluster, None)

    lose_pipeline(cluster, observer, restart_when_idle, piece_length=100)
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        new_writes = WRITES[:16] + [b"SET %s new\r\n" % key for key in KEYS[16:]]
        assert set(send_in_pieces(connection, reader, new_writes, 100)[16:]) == {OK}


@mark_known_bug("pipelines that follow each other look like one slow pipeline")
def test_killed_load_may_be_repeated_with_other_values(cluster, observer):
    with connect_to_node(cluster, RECEIVER) as (connection, reader):
        assert set(send_in_pieces(connection, reader, WRITES, 100)) == {OK}
        reset_connection(cluster, connection)
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        new_writes = WRITES[:16] + [b"SET %s new\r\n" % key for key in KEYS[16:]]
        replies = send_in_pieces(connection, reader, new_writes, 100)
    with expect_known_bug():
        assert set(replies[16:]) == {OK}


def test_resend_from_the_middle_revives_no_key(cluster, observer):
    lose_pipeline(cluster, observer, reset_connection)
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        assert set(send_in_pieces(connection, reader, WRITES[1:])) == {REFUSAL}


def test_other_address_has_refusals_of_its_own(cluster, observer):
    lose_pipeline(cluster, observer, reset_connection)
    for source_host, expected_reply in [("127.0.0.2", REFUSAL), ("127.0.0.1", REFUSAL),
                                        ("127.0.0.3", OK)]:
        with connect_from_host(cluster, source_host) as connection, \
                connection.makefile("rb") as reader:
            assert set(send_in_pieces(connection, reader, WRITES)) == {expected_reply}
