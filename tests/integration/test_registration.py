"""Which processes may register with a node ID."""

import os
import shutil

from harness.programs import finish_process, wait_until


def build_command_of_other_machine(cluster, node, data_directory):
    """Returns the command line of `node` with the ports of node 3 and another data directory."""
    status = cluster.get_local_status()["nodes"][node]
    replacements = {status["data_directory"]: str(data_directory)}
    for field in ("address", "peer_address", "metrics_address"):
        host, port = status[field].split(":")
        replacements[status[field]] = f"{host}:{int(port) + 3 - node}"
    command = cluster.get_processes(node)[0].cmdline()
    for old_text, new_text in replacements.items():
        command = [argument.replace(old_text, new_text) for argument in command]
    return command


def test_duplicate_replaces_only_a_dead_node(cluster):
    cluster.create()
    original_command = cluster.get_processes(1)[0].cmdline()
    data_directory = cluster.directory / "duplicate/data"
    data_directory.mkdir(parents=True)
    command = build_command_of_other_machine(cluster, 1, data_directory)
    result = finish_process(cluster.start_server(3, command), expected_status=os.EX_CONFIG)
    assert "node 1 is already running" in result.stderr
    assert cluster.get_cluster_status()["nodes"][1]["address"] == cluster.get_address(1)

    cluster.kill_processes(1)
    cluster.start_server(3, command)
    wait_until(
        lambda: cluster.get_cluster_status()["nodes"][1]["address"] == cluster.get_address(3))
    cluster.run_cli("cluster", "wait-healthy")
    finish_process(cluster.start_server(1, original_command), expected_status=os.EX_CONFIG)


def test_removed_node_stays_out_until_its_directory_is_emptied(cluster):
    cluster.create()
    cluster.run_local("add-node")
    cluster.run_cli("cluster", "remove-node", "--node", 3)
    wait_until(lambda: cluster.get_pids()[3] is None)
    error = cluster.run_local("start-node", "--node", 3, expected_status=1).stderr
    assert "node 3 was removed from the cluster; to add it again" in error
    assert len(cluster.get_cluster_status()["nodes"]) == 3

    shutil.rmtree(cluster.get_data_directory(3))
    cluster.run_local("start-node", "--node", 3)
    wait_until(lambda: len(cluster.get_cluster_status()["nodes"]) == 4)
