"""Nodes 0 and 1 of a new cluster of three register in turn. Node 1 dies, and node 2 starts.

The control run kills node 0 instead.
"""

from harness import IS_CONTROL_RUN, Cluster, require_condition, run_scenario, try_put, wait_until

PLACEMENT_TIMEOUT = 20


def check_placement():
    cluster = Cluster(3)
    cluster.initialize_cluster()
    for node, awaited_nodes in ((0, [1, 2]), (1, [2])):
        cluster.start_node(node)
        require_condition(
            wait_until(lambda: cluster.get_status().get("awaited_nodes") == awaited_nodes, 30),
            f"node {node} did not register",
        )
    dead_node = 0 if IS_CONTROL_RUN else 1
    cluster.stop_nodes(dead_node)
    cluster.start_node(2)
    if wait_until(lambda: try_put(cluster, b"key"), PLACEMENT_TIMEOUT):
        return True, cluster.describe_status()
    status_text = cluster.describe_status()
    cluster.run_command("force-recover", "--accept-data-loss", "--stopped-nodes", dead_node)
    is_recovered = wait_until(lambda: try_put(cluster, b"key"), PLACEMENT_TIMEOUT)
    return (
        False,
        (
            f"two of three nodes run, but no put succeeded in {PLACEMENT_TIMEOUT} s: "
            f"{status_text}; force-recover {'helped' if is_recovered else 'did not help'}"
        ),
    )


run_scenario(check_placement)
