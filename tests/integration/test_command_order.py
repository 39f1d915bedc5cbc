"""The commands of one connection take effect in order within a slot."""

import concurrent.futures
import itertools
import threading
import time

import pytest
import redis
import redis.crc

from harness.programs import wait_until
from harness.wire import encode_command, fetch_replicas

READ_SECONDS = 3


@pytest.mark.parametrize("leader", [0, 1], ids=["direct", "forwarded"])
def test_pipelined_gets_never_return_an_older_value(cluster, leader):
    cluster.create()
    cluster.wait_until_settled()
    [key] = cluster.list_keys_of_leader(leader, 1)
    assert cluster.connect_to_node().set(key, 0)
    has_ended = threading.Event()

    def raise_counter():
        counter = itertools.count(1)
        with cluster.open_socket() as connection, connection.makefile("rb") as reader:
            while not has_ended.is_set():
                connection.sendall(b"".join(
                    encode_command(b"SET", key, b"%d" % next(counter), b"XX") for _ in range(200)))
                assert reader.read(5 * 200) == b"+OK\r\n" * 200

    def read_counter():
        request = encode_command(b"GET", key) * 128 + encode_command(b"PING")
        deadline = time.monotonic() + READ_SECONDS
        with cluster.open_socket() as connection:
            while time.monotonic() < deadline:
                connection.sendall(request)
                replies = b""
                while not replies.endswith(b"+PONG\r\n"):
                    chunk = connection.recv(65536)
                    assert chunk
                    replies += chunk
                values = list(map(int, replies.split()[1:-1:2]))
                assert len(values) == 128 and values == sorted(values)

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        writer = executor.submit(raise_counter)
        try:
            # The connections go to both cores, of which only one owns the slot.
            for reader in [executor.submit(read_counter) for _ in range(3)]:
                reader.result()
        finally:
            has_ended.set()
        writer.result()


def test_follower_serves_no_read_behind_a_forwarded_write(cluster):
    cluster.create()
    cluster.wait_until_settled()
    with cluster.open_socket() as connection:
        follower = fetch_replicas(connection)[redis.crc.key_slot(b"key")][1]
    assert cluster.connect_to_cluster().set("key", "old")
    with cluster.open_socket(follower) as connection, connection.makefile("rb") as reader:
        def is_served():
            connection.sendall(b"GET key\r\n")
            assert reader.read(9) == b"$3\r\nold\r\n"
            return cluster.connect_to_node(follower).info()["follower_reads"] > 0

        connection.sendall(b"READONLY\r\n")
        assert reader.readline() == b"+OK\r\n"
        wait_until(is_served)
        connection.sendall(b"SET key new\r\nGET key\r\nEXISTS key\r\n")
        assert reader.read(18) == b"+OK\r\n$3\r\nnew\r\n:1\r\n"


def test_pipeline_keeps_its_order_across_a_long_pause(cluster):
    cluster.create()
    cluster.wait_until_settled()
    [key] = cluster.list_keys_of_leader(1, 1)
    with cluster.open_socket(0) as connection, connection.makefile("rb") as reader:
        connection.sendall(encode_command(b"PING") + encode_command(b"SET", key, b"value"))
        wait_until(lambda: cluster.connect_to_node(1).exists(key))
        cluster.run_cli("cluster", "move-slots", "--slots", redis.crc.key_slot(key), "--to", 0)
        time.sleep(1)  # The pause of the client, which has read no reply yet.
        connection.sendall(encode_command(b"DEL", key))
        assert reader.read(16) == b"+PONG\r\n+OK\r\n:1\r\n"
