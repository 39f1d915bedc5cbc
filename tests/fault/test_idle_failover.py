"""What leaderless reads need is prepared although no client is reading."""

import pytest

from harness.bulk import import_client_package
from harness.programs import wait_until


def get_counter(cluster, node, name):
    return cluster.connect_to_node(node).info()[name]


def test_followers_of_a_crashed_leader_start_sessions_before_any_read(cluster):
    cluster.create(cores=1)
    # Without etcd, no map reports the crash.
    cluster.kill_processes(3)
    cluster.kill_processes(0)
    wait_until(lambda: all(get_counter(cluster, node, "leaderless_sessions") for node in (1, 2)))


@pytest.mark.parametrize("read_mode", ["client_clock", "confirm"])
def test_first_get_of_a_client_needs_no_failover(cluster, read_mode):
    cluster.create(cores=1, server_option=f"read-mode={read_mode}")
    cluster.wait_until_settled()
    [key] = cluster.list_keys_of_leader(0, 1)
    leader, etcd = cluster.get_processes(0, 3)
    with import_client_package().Client(cluster.get_address(0)) as client:
        client.put(key, b"value")
        etcd.kill()
        leader.kill()
        assert client.get(key) == b"value"
