"""Six nodes in racks of three, two and one lose power, and one of them stays down.

The tested slot has no replica on that node. The control run has three racks of two nodes.
"""

from harness import (
    IS_CONTROL_RUN,
    Cluster,
    execute_resp,
    find_key_of_slot,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)

RACKS = "aabbcc" if IS_CONTROL_RUN else "aaabbc"
LOST_NODE = 0
RESTART_TIMEOUT = 25


def check_restart():
    cluster = Cluster(len(RACKS))
    cluster.node_options = {node: {"rack": rack} for node, rack in enumerate(RACKS)}
    cluster.start_cluster()
    log_message("quorum_nodes:", cluster.get_status()["quorum_nodes"])
    # Node 1 shares the rack of LOST_NODE, so no slot has a replica on both.
    key = next(
        find_key_of_slot(first_slot)
        for first_slot, _, leader in cluster.list_slot_ranges()
        if leader == 1
    )
    address = cluster.get_address(1)
    require_condition(execute_resp(address, "SET", key, "value") == "OK", "the first SET failed")
    cluster.stop_nodes(*range(len(RACKS)))
    for node in range(len(RACKS)):
        if node != LOST_NODE:
            cluster.start_node(node)
    if wait_until(lambda: execute_resp(address, "GET", key) == b"value", RESTART_TIMEOUT):
        return True, cluster.describe_status()
    return False, (
        f"a slot with three running voters answered no GET for {RESTART_TIMEOUT} s: "
        f"{cluster.get_status().get('problems')}"
    )


run_scenario(check_restart)
