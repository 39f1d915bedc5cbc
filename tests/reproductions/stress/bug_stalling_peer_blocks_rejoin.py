# Depends on timing
"""Node 2 stalls for 0.38 s every 1.5 s, which is too short to mark it down. Node 4 pauses once.

The control run has the pause of node 4, but no stalls of node 2.
"""

import time

from harness import (
    IS_CONTROL_RUN,
    Cluster,
    CpuThrottle,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)

STALLING_NODE, PAUSED_NODE = 2, 4
REJOIN_TIMEOUT = 60


def get_node_state(cluster, node):
    return cluster.get_status(0)["nodes"][node]["state"]


def check_rejoin():
    cluster = Cluster(6).start_cluster()
    if not IS_CONTROL_RUN:
        throttle = CpuThrottle(cluster.nodes[STALLING_NODE], run_seconds=1.15, stop_seconds=0.38)
    time.sleep(15)
    cluster.pause_node(PAUSED_NODE)
    require_condition(
        wait_until(lambda: get_node_state(cluster, PAUSED_NODE) == "down", 10),
        f"node {PAUSED_NODE} was not marked down",
    )
    cluster.resume_node(PAUSED_NODE)
    start_time = time.monotonic()
    if wait_until(lambda: get_node_state(cluster, PAUSED_NODE) == "up", REJOIN_TIMEOUT):
        print(*cluster.list_state_changes(), sep="\n")
        return True, f"node {PAUSED_NODE} rejoined after {time.monotonic() - start_time:.1f} s"
    text = (
        f"healthy node {PAUSED_NODE} is still down {REJOIN_TIMEOUT} s after its pause: "
        f"{cluster.describe_status()}"
    )
    log_message("problems:", cluster.get_status(0)["problems"])
    log_message(f"/health of node {STALLING_NODE}:", cluster.get_http(STALLING_NODE, "/health"))
    log_message(f"/health of node {PAUSED_NODE}:", cluster.get_http(PAUSED_NODE, "/health"))
    if not IS_CONTROL_RUN:
        throttle.stop_throttle()
        start_time = time.monotonic()
        wait_until(lambda: get_node_state(cluster, PAUSED_NODE) == "up", 20)
        log_message(
            f"without the stalls it is {get_node_state(cluster, PAUSED_NODE)} after",
            f"{time.monotonic() - start_time:.1f} s",
        )
    return False, text


run_scenario(check_rejoin)
