"""Node 0 of a new cluster of three dies after it has registered, and nodes 1 and 2 start.

The control run leaves node 0 running.
"""

from harness import IS_CONTROL_RUN, Cluster, require_condition, run_scenario, try_put, wait_until

PLACEMENT_TIMEOUT = 20


def check_placement():
    cluster = Cluster(3)
    cluster.initialize_cluster()
    cluster.start_node(0)
    require_condition(
        wait_until(lambda: cluster.get_status().get("awaited_nodes") == [1, 2], 30),
        "node 0 did not register",
    )
    if not IS_CONTROL_RUN:
        cluster.stop_nodes(0)
    for node in (1, 2):
        cluster.start_node(node)
    if wait_until(lambda: try_put(cluster, b"key"), PLACEMENT_TIMEOUT):
        return True, cluster.describe_status()
    status_text = cluster.describe_status()
    cluster.run_command("force-recover", "--accept-data-loss", "--stopped-nodes", 0, timeout=30)
    is_recovered = wait_until(lambda: try_put(cluster, b"key"), PLACEMENT_TIMEOUT)
    return (
        False,
        (
            f"two of three nodes run, but no put succeeded in {PLACEMENT_TIMEOUT} s: "
            f"{status_text}; force-recover {'helped' if is_recovered else 'did not help'}"
        ),
    )


run_scenario(check_placement)
