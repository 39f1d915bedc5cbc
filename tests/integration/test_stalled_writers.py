"""A node that needs the memory of a stalled RESP writer gives its client no cause to resend."""

import contextlib

import pytest
import redis

from harness.bulk import connect_native_client
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import KIB, MIB, wait_until
from harness.wire import encode_command

WRITE_COUNT = 12_000  # The resend guard of a 64 MiB node holds 4,600.
ROW = bytes(4 * KIB)
REFUSAL = "UNAVAILABLE this connection stalled while memory was short; the command had no effect"


@pytest.fixture
def observer(cluster):
    cluster.create(memory=64 * MIB)
    cluster.wait_until_settled()
    return cluster.connect_to_node()


def test_pipeline_above_the_budget_revives_no_deleted_key(cluster, observer):
    keys = [f"{{tag}}{index}" for index in range(WRITE_COUNT)]
    client = cluster.connect_to_node()
    deleted_count, replies = 0, []
    while not replies:  # redis-py 6 and later resend a failed pipeline like this.
        pipeline = client.pipeline(transaction=False)
        for key in keys:
            pipeline.set(key, "value")
        for _ in range(8_000):
            pipeline.echo(ROW)
        with contextlib.suppress(redis.ConnectionError):
            replies = pipeline.execute(raise_on_error=False)
        deleted_count += observer.delete(*keys)
        assert deleted_count == WRITE_COUNT
        assert observer.info()["evicted_clients"] < 2
    assert set(replies[:WRITE_COUNT]) == {True}
    assert {str(reply) for reply in replies[WRITE_COUNT:] if reply != ROW} == {REFUSAL}
    assert client.echo("next") == b"next"


@pytest.mark.parametrize("stall", ["unread_replies", "incomplete_request"])
def test_stalled_writer_gets_every_reply(cluster, observer, stall):
    observer.set("large", bytes(MIB))
    writes = b"".join(b"SET %d value\r\n" % index for index in range(WRITE_COUNT))
    last_write = encode_command(b"SET", b"last", bytes(MIB))
    get_count = 32 if stall == "unread_replies" else 0
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(cluster.open_socket())
        writer.sendall(writes + b"GET large\r\n" * get_count + last_write[:-100])
        wait_until(lambda: observer.dbsize() == WRITE_COUNT + 1)

        def add_memory_pressure():
            stack.enter_context(cluster.open_socket()).sendall(b"GET large\r\n" * 32)
            return observer.info()["shed_clients"] > 0

        wait_until(add_memory_pressure)
        writer.sendall(last_write[-100:])
        reader = stack.enter_context(writer.makefile("rb"))
        assert reader.read(5 * WRITE_COUNT) == b"+OK\r\n" * WRITE_COUNT
        for _ in range(get_count + 1):
            line = reader.readline()
            if line == b"$%d\r\n" % MIB:
                assert reader.read(MIB + 2) == bytes(MIB) + b"\r\n"
            else:
                assert line.decode() == f"-{REFUSAL}\r\n"
        writer.sendall(b"EXISTS last\r\n")
        assert reader.readline() == b":0\r\n"


@contextlib.contextmanager
def stall_writers(cluster, observer):
    observer.set("large", bytes(MIB))
    with contextlib.ExitStack() as stack:
        for index in range(40):
            writer = stack.enter_context(cluster.open_socket())
            writer.sendall(b"SET %d value\r\n" % index + b"GET large\r\n" * 100)
        wait_until(lambda: observer.info()["shed_clients"] > 0)
        yield


@pytest.mark.parametrize("has_written", [
    False,
    pytest.param(True, marks=mark_known_bug("stalled writers keep their memory for 60 s")),
])
def test_large_request_is_served_beside_stalled_writers(cluster, observer, has_written):
    with stall_writers(cluster, observer):
        client = redis.Redis("127.0.0.1", cluster.base_port, socket_timeout=10)
        if has_written:
            assert client.set("key", "value")
        with expect_known_bug(redis.TimeoutError):
            for _ in range(40):  # The newest request can pass the writers that still wait.
                assert client.get("large") == bytes(MIB)


def test_native_client_is_served_beside_stalled_writers(cluster, observer):
    [key] = cluster.list_keys_of_leader(0, 1)
    with stall_writers(cluster, observer), connect_native_client(cluster) as client:
        for index in range(40):
            client.put(key, bytes([index]) * MIB, timeout=10)
            assert client.get(key, timeout=10) == bytes([index]) * MIB
