"""Without a fault, forwarded commands neither fail nor starve those of other clients."""

import concurrent.futures
import contextlib
import time

from harness.programs import MIB

LEADER, RECEIVER = 0, 1
DURATION_SECONDS = 8  # A refused command fails after 5 s.


def start_cluster(cluster, key_count):
    cluster.create(memory=512 * MIB, disk=768 * MIB, server_option="leader-balancing=off")
    cluster.wait_until_settled()
    return cluster.list_keys_of_leader(LEADER, key_count)


def test_commands_that_return_large_values_of_one_slot_all_succeed(cluster):
    [tag] = start_cluster(cluster, 1)
    value = bytes(100_000)
    keys = [b"{%s}%d" % (tag, index) for index in range(64)]
    for key in keys:
        cluster.connect_to_node(LEADER).set(key, value)
    deadline = time.monotonic() + DURATION_SECONDS

    def renew_value(key):
        client = cluster.connect_to_node(RECEIVER)
        while time.monotonic() < deadline:
            assert client.getex(key, ex=600) == value

    with concurrent.futures.ThreadPoolExecutor(len(keys)) as pool:
        list(pool.map(renew_value, keys))


def test_pipelines_that_rewrite_large_values_share_the_link(cluster):
    small_key, *keys = start_cluster(cluster, 41)
    client = cluster.connect_to_node(RECEIVER)
    for key in keys:
        client.set(key, bytes(MIB))
    deadline = time.monotonic() + DURATION_SECONDS

    def renew_values(first_index):
        with cluster.open_socket(RECEIVER) as connection, connection.makefile("rb") as reader:
            commands = [b"EXPIRE %s %d\r\n" % (key, 3600 + index)
                        for index in range(300) for key in keys[first_index::4]]
            connection.sendall(b"".join(commands))
            for _ in commands:
                assert reader.readline() == b":1\r\n"
                if time.monotonic() > deadline:
                    break

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        results = pool.map(renew_values, range(4))
        while time.monotonic() < deadline:
            assert client.set(small_key, time.monotonic())
        list(results)


def test_scans_of_many_connections_do_not_starve_other_commands(cluster):
    [key] = start_cluster(cluster, 1)
    value = bytes(16_000)
    client = cluster.connect_to_node(RECEIVER)
    client.set(key, value)
    client.mset({b"{%s}%035d" % (key, index): "" for index in range(3000)})
    with contextlib.ExitStack() as stack:
        for _ in range(400):
            connection = stack.enter_context(cluster.open_socket(RECEIVER))
            connection.sendall(b"SCAN 0 COUNT 2000 MATCH absent*\r\n" * 2000)
        for _ in range(3):
            assert client.get(key) == value
            assert client.dbsize() == 3001
