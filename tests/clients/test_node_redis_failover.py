"""node-redis finds the new leader of a slot whose node stays down."""

import pathlib

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import REPOSITORY, finish_process, wait_until


@mark_known_bug("node-redis 5 reloads its slot map only after a redirect")
def test_node_redis_follows_a_failover(cluster):
    cluster.create()
    cluster.wait_until_settled()
    [key] = cluster.list_keys_of_leader(1, 1)
    process = cluster.programs.start_process(
        "node", pathlib.Path(__file__).with_name("node_redis_failover.js"), cluster.seed,
        key.decode(), environment={"NODE_PATH": str(REPOSITORY / "build/clients/node_modules")})
    assert process.stdout.readline() == b"started\n", process.stderr.read().decode()
    cluster.kill_processes(1)
    wait_until(lambda: cluster.get_cluster_status()["nodes"][1]["leaders"] == 0)
    with expect_known_bug(match="SET got no reply"):
        finish_process(process)
