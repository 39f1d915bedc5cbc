"""Open bugs of the operator's recovery commands."""

import time

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import wait_until
from harness.wire import SLOT_COUNT


@mark_known_bug("only a voter's report marks a voter down", strict=False)
def test_force_recover_continues_from_former_voters(cluster):
    cluster.create(nodes=4, cores=1, disk="256MiB")
    cluster.seed = cluster.get_address(2)
    cluster.kill_processes(0)
    wait_until(lambda: cluster.get_cluster_status()["nodes"][0]["replicas"] == 0)
    cluster.kill_processes(1)

    def are_two_voters_left():
        status = cluster.get_cluster_status()
        return status["slots"]["degraded"] == SLOT_COUNT and status["quorum_nodes"] == [2, 3]

    wait_until(are_two_voters_left)
    cluster.kill_processes(2, 3)
    for node in (0, 1):
        cluster.run_local("start-node", "--node", node)
    cluster.seed = cluster.get_address(0)
    time.sleep(6)  # Exceeds the time in which a minority marks nodes down.
    with expect_known_bug(match="are not marked down yet"):
        cluster.run_cli("cluster", "force-recover", "--accept-data-loss", "--accept-empty-slots",
                        "--stopped-nodes", "0,1,2,3")
