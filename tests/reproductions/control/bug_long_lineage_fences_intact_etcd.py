"""Without a quorum, node 1's restarts add 300 maps, and node 2 is down for the last 150.

Once all nodes run, the cluster must serve by itself. With --control, they add 100 maps.
"""

import time

from harness import (
    IS_CONTROL_RUN,
    Cluster,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)

MAP_COUNT_PER_PHASE = 50 if IS_CONTROL_RUN else 150


def run_crash_loop(cluster):
    """Each registration of node 1 adds at least one map."""
    for _ in range(MAP_COUNT_PER_PHASE):
        cluster.start_node(1)
        require_condition(
            wait_until(lambda: cluster.get_status(1).get("registered"), 20, 0.01),
            "node 1 did not register",
        )
        cluster.stop_nodes(1)


def run_test():
    cluster = Cluster(5, memory="96MiB").start_cluster()
    cluster.stop_nodes(1, 3, 4)
    time.sleep(3)
    run_crash_loop(cluster)
    cluster.stop_nodes(2)
    run_crash_loop(cluster)
    cluster.start_node(2)
    time.sleep(2)
    for node in (1, 3, 4):
        cluster.start_node(node)
    if cluster.run_command("wait-healthy", "--timeout", 30).returncode == 0:
        return True, "the cluster is healthy"
    log_message("node 2:", *cluster.read_log(2, 1))
    return (
        False,
        (
            "30 s after all nodes were started, with etcd untouched, the metadata is "
            f"{cluster.get_status(0)['metadata']} and the slots are "
            f"{cluster.get_slot_counts(0)}"
        ),
    )


run_scenario(run_test)
