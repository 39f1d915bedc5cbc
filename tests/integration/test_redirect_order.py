"""The order of commands, and scans, with resp_topology = "leaders" while a slot moves."""

import shutil
import socket

import pytest
import redis.crc

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import wait_until
from harness.wire import encode_command


@pytest.fixture
def key(cluster):
    """A key of node 1."""
    cluster.create(server_option="resp-topology=leaders")
    cluster.wait_until_settled()
    return cluster.list_keys_of_leader(1, 1)[0]


def move_key_to_first_node(cluster, key):
    cluster.run_cli("cluster", "move-slots", "--slots", redis.crc.key_slot(key), "--to", 0)
    cluster.wait_until_settled()


@mark_known_bug("a client that has read the redirect sends the same commands")
def test_command_does_not_overtake_a_redirected_one_of_its_pipeline(cluster, key):
    with cluster.open_socket(0) as connection, connection.makefile("rb") as reader:
        connection.sendall(encode_command(b"SET", key, b"value"))
        assert connection.recv(6, socket.MSG_PEEK) == b"-MOVED"
        move_key_to_first_node(cluster, key)
        connection.sendall(encode_command(b"DEL", key))
        replies = [reader.readline() for _ in range(2)]
    with expect_known_bug():
        assert replies[1].startswith(b"-")


def test_cursor_of_an_earlier_process_misses_no_moved_slot(cluster, key):
    keys = sorted(cluster.list_keys_of_leader(1, 100), key=redis.crc.key_slot)
    client = cluster.connect_to_node(1)
    for name in keys:
        client.set(name, "value")
    cursor, scanned_keys = client.scan(0, count=1)
    move_key_to_first_node(cluster, keys[-1])
    cluster.kill_processes(1)
    cluster.run_local("start")
    cluster.wait_until_settled()
    move_key_to_first_node(cluster, cluster.list_keys_of_leader(1, 1)[0])
    client = cluster.connect_to_node(1)
    while cursor != 0:
        cursor, page = client.scan(cursor)
        scanned_keys += page
    assert set(scanned_keys) == set(keys)


def test_client_with_an_old_map_misses_no_key_of_a_new_node(cluster, key):
    client = cluster.connect_to_cluster()
    keys = {b"key%d" % index for index in range(2000)}
    pipeline = client.pipeline()
    for name in keys:
        pipeline.set(name, "value")
    pipeline.execute()
    cluster.run_local("add-node")
    cluster.run_cli("cluster", "rebalance")
    cluster.wait_until_settled()
    assert set(client.scan_iter(count=100)) == keys


@pytest.mark.parametrize("restart", ["none", "same_disk", "empty_disk"])
def test_scans_of_one_node_after_another_miss_no_moved_slot(cluster, key, restart):
    assert cluster.connect_to_node(1).set(key, "value")
    keys = [name for node in (0, 2) for name in cluster.connect_to_node(node).scan_iter()]
    move_key_to_first_node(cluster, key)
    if restart != "none":
        cluster.kill_processes(1)
        # After the failover, the new process starts without slots, and so loses none.
        wait_until(lambda: cluster.get_cluster_status()["nodes"][1]["leaders"] == 0)
        if restart == "empty_disk":
            shutil.rmtree(cluster.get_data_directory(1))
        cluster.run_local("start")
        cluster.wait_until_settled()
    keys += cluster.connect_to_node(1).scan_iter()
    assert keys == [key]
