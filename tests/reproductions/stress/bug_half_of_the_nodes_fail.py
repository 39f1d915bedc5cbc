"""Two of four nodes fail at once. The tested slot loses only one of its three replicas.

The control run kills one of them.
"""

from harness import (
    IS_CONTROL_RUN,
    Cluster,
    find_key_of_slot,
    require_condition,
    run_scenario,
    try_put,
    wait_until,
)

FAILOVER_TIMEOUT = 30


def check_failover():
    cluster = Cluster(4).start_cluster()
    key = next(
        find_key_of_slot(first_slot)
        for first_slot, _, leader in cluster.list_slot_ranges()
        if leader == 0
    )
    require_condition(try_put(cluster, key), "the put before the failure failed")
    cluster.stop_nodes(*([0] if IS_CONTROL_RUN else [0, 1]))
    if wait_until(lambda: try_put(cluster, key), FAILOVER_TIMEOUT):
        return True, cluster.describe_status()
    return (
        False,
        (
            f"a slot with two running voters took no put for {FAILOVER_TIMEOUT} s: "
            f"{cluster.describe_status()}"
        ),
    )


run_scenario(check_failover)
