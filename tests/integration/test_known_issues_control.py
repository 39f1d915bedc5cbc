"""Open bugs of the control plane. See the known issues in README.md."""

import json
import time

import pytest

ETCD_INDEX = 3


def suspend_etcd_during_transfer(cluster, etcd, node):
    """Moves the leaders to `node`. Returns whether etcd was suspended before an activation."""
    connection = cluster.connect_to_node(node)

    def count_reconfiguring_slots():
        return json.loads(connection.execute_command("SLOTKV", "STATUS"))["slots"]["reconfiguring"]

    cluster.run_cli("cluster", "move-slots", "--slots", "0-16383", "--to", node, "--no-wait")
    deadline = time.monotonic() + 3
    while not count_reconfiguring_slots() and time.monotonic() < deadline:
        pass
    etcd.suspend()
    if count_reconfiguring_slots():
        return True
    etcd.resume()
    return False


@pytest.mark.xfail(strict=False, reason="a pending configuration commits only after its activation")
def test_slot_serves_if_etcd_stops_during_its_move(cluster):
    cluster.create(cores=1)
    [etcd] = cluster.get_processes(ETCD_INDEX)
    try:
        assert any(suspend_etcd_during_transfer(cluster, etcd, node) for node in range(3))
        for index in range(100):
            cluster.run_cli("put", f"key{index}", "value", "--timeout", 5)
    finally:
        etcd.resume()


@pytest.mark.xfail(strict=False, reason="two restarted replicas cannot prove that neither is old")
def test_two_intact_replicas_serve_after_a_power_loss(cluster):
    cluster.create(cores=1)
    cluster.run_cli("put", "key", "value")
    cluster.kill_processes(0, 1, 2)
    for node in (0, 1):
        cluster.run_local("start-node", "--node", node)
    assert cluster.run_cli("get", "key", "--timeout", 5).stdout == b"value"
