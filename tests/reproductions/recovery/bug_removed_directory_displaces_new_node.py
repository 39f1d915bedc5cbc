"""A removed node's directory starts while the new machine with its node ID restarts.

--control gives the new machine another node ID.
"""
import signal
import time

from harness import BASE_PORT, Cluster, IS_CONTROL_RUN, require_condition, run_scenario


def run_test():
    cluster = Cluster(4, memory="128MiB").start_cluster()
    cluster.create_client().put_many({b"k%d" % index: b"v" for index in range(20_000)})
    old_machine = {"port": cluster.get_port(3), "data_directory": cluster.get_data_directory(3)}
    new_machine = {"port": BASE_PORT + 8, "data_directory": cluster.directory / "new"}
    new_node = 4 if IS_CONTROL_RUN else 3
    cluster.stop_nodes(3)
    time.sleep(1.5)
    for command in "drain", "remove-node":
        require_condition(cluster.run_command(command, "--node", 3).returncode == 0, command)
    cluster.start_node(new_node, **new_machine)
    time.sleep(2)
    require_condition(cluster.run_command("rebalance").returncode == 0, "rebalance failed")
    cluster.stop_nodes(new_node, signal_number=signal.SIGTERM)
    cluster.start_node(3, **old_machine)
    old_process = cluster.nodes[3]
    time.sleep(4)
    cluster.start_node(new_node, **new_machine)
    time.sleep(4)
    exit_codes = old_process.poll(), cluster.nodes[new_node].poll()
    return (
        exit_codes == (78, None),
        (
            "the exit codes of the removed and the new machine are "
            f"{exit_codes}: {cluster.read_log(new_node, 1)}"
        ),
    )


run_scenario(run_test)
