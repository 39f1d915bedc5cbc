"""Legal requests succeed on a healthy cluster, within its memory."""

from harness.programs import MIB


def test_smallest_node_accepts_4096_clients(cluster):
    cluster.create(cores=1, memory=48 * MIB, server_option="max_connections=4096")
    assert cluster.connect_to_node().info()["maxclients"] == 4096
