"""node-redis finds the new leader of a slot whose node stays down."""

import pathlib

import pytest

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import REPOSITORY, finish_process, wait_until


@pytest.mark.parametrize("is_own_node", [
    False,
    pytest.param(True, marks=mark_known_bug("node-redis 5 reloads its map only after a redirect")),
])
def test_node_redis_follows_a_failover(cluster, is_own_node):
    cluster.create()
    cluster.wait_until_settled()
    node = (cluster.find_primary() + (0 if is_own_node else 1)) % 3
    seed = cluster.get_address((node + 1) % 3)
    [key] = cluster.list_keys_of_leader(node, 1)
    process = cluster.programs.start_process(
        "node", pathlib.Path(__file__).with_name("node_redis_failover.js"), seed,
        key.decode(), environment={"NODE_PATH": str(REPOSITORY / "build/clients/node_modules")})
    assert process.stdout.readline() == b"started\n", process.stderr.read().decode()
    cluster.kill_processes(node)
    wait_until(lambda: cluster.get_cluster_status()["nodes"][node]["leaders"] == 0)
    with expect_known_bug(match="SET got no reply"):
        finish_process(process)
