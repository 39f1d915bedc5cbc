"""A rack with two of the four nodes fails. Each slot loses only one of its three replicas.

The control run kills one node of that rack.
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

RACKS = ["large", "large", "second", "third"]
FAILOVER_TIMEOUT = 30


def check_failover():
    cluster = Cluster(len(RACKS))
    cluster.node_options = {node: {"rack": rack} for node, rack in enumerate(RACKS)}
    cluster.start_cluster()
    require_condition("rack_violations" not in cluster.get_slot_counts(), "a rack has two replicas")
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
