"""Tools and health checks report the state of the node that they name."""

import contextlib
import fcntl
import json

import pytest

from harness.monitoring import fetch_path
from harness.programs import format_flags, wait_until


def get_server_command(cluster, node, **replaced_flags):
    """Returns the command line of the running `node`, with other values for some flags."""
    return [*cluster.get_processes(node)[0].cmdline(), *format_flags(**replaced_flags)]


def test_leader_that_refuses_the_password_is_not_healthy(cluster):
    cluster.programs.environment["SLOTKV_PASSWORD"] = "current"
    cluster.create(cores=1)
    cluster.run_local("stop-node", "--node", 2)
    command = ["slotkv", "local", "start-node", "--directory", cluster.directory, "--node", 2]
    cluster.programs.run_command(*command, environment={"SLOTKV_PASSWORD": "outdated"})
    cluster.wait_until_settled()
    assert cluster.get_cluster_status()["nodes"][2]["leaders"] > 0
    result = cluster.run_cli("cluster", "wait-healthy", "--timeout", 1, expected_status=1)
    assert "node 2 leads slots" in result.stderr and "WRONGPASS" in result.stderr
    assert not cluster.get_cluster_status()["healthy"]


def test_top_has_no_figures_for_a_dead_node_whose_address_is_reused(cluster):
    cluster.create(cores=1, nodes=4)
    command = get_server_command(cluster, 2, listen=cluster.get_address(3))
    for node in 3, 2:
        cluster.run_local("stop-node", "--node", node)
    cluster.start_server(3, command)

    def list_errors():
        return [node.get("error") for node in
                json.loads(cluster.run_cli("top", "--json").stdout)["nodes"]]

    wait_until(lambda: list_errors()[2] is None)
    assert "node 2 of cluster" in list_errors()[3]


def test_node_without_a_slot_map_is_not_healthy(cluster, tmp_path):
    cluster.create(cores=1)
    metrics_address = cluster.get_address(12)
    command = get_server_command(
        cluster, 0, data_directory=tmp_path / "empty", listen=cluster.get_address(10),
        peer_listen=cluster.get_address(11), metrics_listen=metrics_address)
    cluster.kill_processes(0, 1, 2)
    cluster.programs.start_process(*command)

    def has_found_etcd():
        with contextlib.suppress(ConnectionRefusedError):
            status, text = fetch_path(metrics_address, "/health")
            assert status == 503, text
            return text == "the node has no slot map yet\n"

    wait_until(has_found_etcd)


def test_node_starts_beside_the_lock_of_another_program(cluster):
    cluster.create(cores=1)
    cluster.run_local("stop-node", "--node", 2)
    with open(cluster.get_data_directory(2) / "backup.lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        cluster.run_local("start")
    assert cluster.get_cluster_status()["nodes"][2]["state"] == "up"


@pytest.mark.parametrize("settings, expected_text", [
    ({"memory": 200}, "memory is 0 MiB"), ({"disk": 3500}, "below the minimum"),
    ({"disk": '"100TiB"'}, "above the maximum"), ({"cores": 8}, "needs more than"),
    ({"partitions": 64}, "64 partitions")])
def test_check_config_refuses_limits_that_a_start_refuses(
    programs, tmp_path, settings, expected_text
):
    def write_config(**changes):
        values = {"memory": '"64MiB"', "disk": '"128MiB"', "cores": 1, "partitions": 1, "node": 0,
                  "etcd": '"127.0.0.1:1"', "data_directory": f'"{tmp_path}/data"'} | changes
        path.write_text("".join(f"{key} = {value}\n" for key, value in values.items()))

    path = tmp_path / "node.toml"
    command = "slotkv-server", "--config", path
    write_config()
    programs.run_command(*command, "--check-config")
    write_config(**settings)
    error = programs.get_error(*command, "--check-config")
    assert expected_text in error and f"{path}:1: memory" in error and f"{path}:2: disk" in error
    assert expected_text in programs.get_error(*command)
