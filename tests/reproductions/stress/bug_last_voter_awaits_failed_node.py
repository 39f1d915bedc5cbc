"""Nodes 0 and 1 of three fail one after the other, and node 0 starts again with its disk.

Node 2 leads the tested slot throughout, so it has every commit. The control run starts node 1.
"""

import time

from harness import (
    IS_CONTROL_RUN,
    Cluster,
    find_key_of_slot,
    require_condition,
    run_scenario,
    try_put,
    wait_until,
)

RECOVERY_TIMEOUT = 30


def check_recovery():
    cluster = Cluster(3).start_cluster()
    key = next(
        find_key_of_slot(first_slot)
        for first_slot, _, leader in cluster.list_slot_ranges()
        if leader == 2
    )
    cluster.stop_nodes(0)
    require_condition(
        wait_until(lambda: cluster.get_slot_counts().get("degraded") == 16384, 30),
        "the slots did not fail over from node 0",
    )
    time.sleep(2)
    require_condition(try_put(cluster, key), "the put with two voters failed")
    cluster.stop_nodes(1)
    time.sleep(2)
    cluster.start_node(1 if IS_CONTROL_RUN else 0)
    if wait_until(lambda: try_put(cluster, key), RECOVERY_TIMEOUT):
        return True, cluster.describe_status()
    return (
        False,
        (
            "two of three nodes run, but the slot of node 2 took no put for "
            f"{RECOVERY_TIMEOUT} s: {cluster.describe_status()}"
        ),
    )


run_scenario(check_recovery)
