"""Resends of settled writes that begin at no start that the nodes have tracked."""

import contextlib
import time

import pytest

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import wait_until
from test_long_pipelines import (KEYS, WRITES, connect_to_node, kill_receiver, lose_pipeline,
                                 observer, reset_connection, restart_all_nodes, run_pipeline,
                                 send_in_pieces)
from test_lost_replies import OBSERVER, OK, RECEIVER, REFUSAL, execute_command, execute_once

__all__ = ["observer"]

PIECE_LENGTH = 100


def list_writes(prefix, count):
    return [b"SET %s%d value\r\n" % (prefix, index) for index in range(count)]


def reset_when_idle(cluster, connection):
    """To the node, a link outage within the pipeline looks the same."""
    time.sleep(3)
    reset_connection(cluster, connection)


def lose_second_pipeline(cluster, observer, fault):
    """WRITES directly follow another pipeline, and end with a pause that is longer than that."""
    with connect_to_node(cluster, RECEIVER) as (connection, reader):
        writes = list_writes(b"earlier", PIECE_LENGTH) + WRITES
        replies = send_in_pieces(connection, reader, writes[:-PIECE_LENGTH], PIECE_LENGTH)
        time.sleep(0.3)
        replies += send_in_pieces(connection, reader, writes[-PIECE_LENGTH:])
        assert set(replies) == {OK}
        fault(cluster, connection)
    assert run_pipeline(observer, [("DEL", key) for key in KEYS]) == [1] * len(KEYS)


@pytest.mark.parametrize(
    "fault", [reset_connection, reset_when_idle, kill_receiver, restart_all_nodes])
def test_resend_of_a_second_slow_pipeline_revives_no_key(cluster, observer, fault):
    lose_second_pipeline(cluster, observer, fault)
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        assert set(send_in_pieces(connection, reader, WRITES, PIECE_LENGTH + 1)) == {REFUSAL}
    assert observer.dbsize() == PIECE_LENGTH


def test_resend_beside_an_idle_pool_with_longer_pipelines_revives_no_key(cluster, observer):
    writes = WRITES[:200]
    with contextlib.ExitStack() as stack:
        for index in range(150):
            connection, reader = stack.enter_context(connect_to_node(cluster, index % 3))
            assert set(send_in_pieces(connection, reader, list_writes(b"%d:" % index, 250))) == {OK}
        with connect_to_node(cluster, RECEIVER) as (connection, reader):
            for begin in range(0, len(writes), 40):
                assert set(send_in_pieces(connection, reader, writes[begin:begin + 40])) == {OK}
                time.sleep(0.8)
            # The pool has crowded the filter, which can refuse any new write after the loss.
            assert run_pipeline(observer, [("DEL", key) for key in KEYS[:200]]) == [1] * 200
            reset_connection(cluster, connection)
        with connect_to_node(cluster, OBSERVER) as (connection, reader):
            assert set(send_in_pieces(connection, reader, writes)) == {REFUSAL}


@pytest.mark.parametrize("part_length", [1, len(WRITES) // 2])
def test_resend_over_two_connections_revives_no_key(cluster, observer, part_length):
    lose_pipeline(cluster, observer, reset_connection)
    with connect_to_node(cluster, RECEIVER) as first, connect_to_node(cluster, OBSERVER) as second:
        for number, (connection, reader) in enumerate((first, second)):
            writes = [write for index, write in enumerate(WRITES)
                      if index // part_length % 2 == number]
            assert set(send_in_pieces(connection, reader, writes)) == {REFUSAL}


def test_resend_on_an_idle_connection_of_a_pool_revives_no_key(cluster, observer):
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        assert set(send_in_pieces(connection, reader, list_writes(b"pool", 100))) == {OK}
        time.sleep(1.5)
        lose_second_pipeline(cluster, observer, reset_connection)
        assert set(send_in_pieces(connection, reader, WRITES)) == {REFUSAL}


@mark_known_bug("a connection that has had a new write skips the filter of settled writes")
def test_resend_after_a_new_write_revives_no_key(cluster, observer):
    lose_second_pipeline(cluster, observer, reset_connection)
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        assert set(send_in_pieces(connection, reader, list_writes(b"new", 100))) == {OK}
        replies = send_in_pieces(connection, reader, WRITES)
    with expect_known_bug():
        assert set(replies) == {REFUSAL}


@mark_known_bug("a saturated filter of settled writes matches new ones")
def test_new_writes_succeed_after_the_loss_of_a_busy_connection(cluster, observer):
    with connect_to_node(cluster, RECEIVER) as (connection, reader):
        assert set(send_in_pieces(connection, reader, list_writes(b"old", 150_000), 1000)) == {OK}
        reset_connection(cluster, connection)
    replies = []
    for write in WRITES[:100]:
        with connect_to_node(cluster, OBSERVER) as (connection, reader):
            replies += send_in_pieces(connection, reader, [write])
    with expect_known_bug():
        assert set(replies) == {OK}


def test_saturated_filter_refuses_no_write_without_a_fault(cluster, observer):
    with connect_to_node(cluster, RECEIVER) as (busy, busy_reader):
        assert set(send_in_pieces(busy, busy_reader, list_writes(b"old", 150_000), 1000)) == {OK}
        busy.sendall(b"ECHO %s\r\n" % (b"x" * 50_000) * 10)  # Its replies stay unacknowledged.
        for write in WRITES[:20]:
            time.sleep(0.1)
            with connect_to_node(cluster, OBSERVER) as (connection, reader):
                assert send_in_pieces(connection, reader, [write]) == [OK]


def test_new_and_repeated_writes_succeed_after_the_loss(cluster, observer):
    lose_second_pipeline(cluster, observer, reset_connection)
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        assert set(send_in_pieces(connection, reader, list_writes(b"new", 3000))) == {OK}
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        assert set(send_in_pieces(connection, reader, WRITES[:10])) == {REFUSAL}
        assert set(send_in_pieces(connection, reader, WRITES[:10])) == {OK}


def test_write_may_be_repeated_on_a_new_connection_after_its_refusal(cluster, observer):
    lose_second_pipeline(cluster, observer, reset_connection)
    assert execute_once(cluster, b"SET", KEYS[0], b"value") == REFUSAL
    deadline = time.monotonic() + 30  # The series itself expires after 60 s.
    wait_until(lambda: execute_once(cluster, b"SET", KEYS[0], b"value") == OK)
    assert time.monotonic() < deadline


def test_awaited_reads_end_a_series(cluster, observer):
    write = (b"SET", b"key", bytes(1000))
    with cluster.open_socket(RECEIVER) as connection:
        assert execute_command(connection, *write) == OK
        for _ in range(20):
            time.sleep(0.3)
            assert execute_command(connection, b"EXISTS", b"key") == b":1\r\n"
        reset_connection(cluster, connection)
    assert observer.delete("key") == 1
    assert execute_once(cluster, *write) == OK


def test_writes_of_an_open_or_closed_connection_may_be_repeated(cluster, observer):
    def repeat_writes(cluster, _connection):
        assert run_pipeline(observer, [("DEL", key) for key in KEYS]) == [1] * len(KEYS)
        with connect_to_node(cluster, OBSERVER) as (connection, reader):
            assert set(send_in_pieces(connection, reader, WRITES)) == {OK}

    lose_second_pipeline(cluster, observer, repeat_writes)
    with connect_to_node(cluster, OBSERVER) as (connection, reader):
        assert set(send_in_pieces(connection, reader, WRITES)) == {OK}
