"""A cluster has returned to a cold copy, and one node gets a file of the discarded history."""

import json
import shutil

import pytest

from harness.programs import TIMEOUT_SECONDS, finish_process, wait_until

PARTITION_FILE = "partition-0.data"
SPARE_NODE = 3
ETCD_INDEX = 3  # Without a spare node.
MAX_VERSION_GAP = 2**20  # A node's start skips a random count of map versions.


def save_cluster(cluster, path):
    cluster.programs.run_command("cp", "-a", cluster.directory, path)


def restore_cluster(cluster, path):
    shutil.rmtree(cluster.directory)
    cluster.programs.run_command("cp", "-a", path, cluster.directory)


def write_value(cluster, value):
    """Runs the cluster for one put, and returns the version of its map."""
    cluster.run_local("start")
    cluster.wait_until_settled()
    cluster.connect_to_cluster().set("key", value)
    version = cluster.get_cluster_status()["version"]
    cluster.run_local("stop")
    return version


def discard_history(cluster, tmp_path, version_margin):
    """Returns node 2's directory of a history with higher epochs, and its map's version."""
    cluster.run_local("stop")
    save_cluster(cluster, tmp_path / "copy")
    kept_version = write_value(cluster, "acknowledged")
    save_cluster(cluster, tmp_path / "kept")
    restore_cluster(cluster, tmp_path / "copy")
    while (version := write_value(cluster, "discarded")) <= kept_version + version_margin:
        pass
    directory = cluster.get_data_directory(2).rename(tmp_path / "discarded")
    restore_cluster(cluster, tmp_path / "kept")
    return directory, version


def check_refusal_and_recovery(cluster):
    for _ in range(2):  # The first refusal must not hide the mismatch from the second start.
        result = cluster.run_local("start", expected_status=1)
        assert f"{PARTITION_FILE} has an entry of slot" in result.stderr
    (cluster.get_data_directory(2) / PARTITION_FILE).unlink()
    cluster.run_local("start")
    cluster.wait_until_settled()
    assert cluster.connect_to_cluster().get("key") == b"acknowledged"
    cluster.run_cli("cluster", "verify")


def test_file_of_a_discarded_history_reverts_no_write(cluster, tmp_path):
    cluster.create(cores=1)
    directory, _ = discard_history(cluster, tmp_path, version_margin=1000)
    (directory / PARTITION_FILE).replace(cluster.get_data_directory(2) / PARTITION_FILE)
    check_refusal_and_recovery(cluster)


def test_discarded_history_below_the_map_version_reverts_no_write(cluster, tmp_path):
    """The restarts of a node without slots raise the map's version, but no epoch."""
    cluster.create(cores=1)
    cluster.run_local("add-node")
    directory, version = discard_history(cluster, tmp_path, 4 * MAX_VERSION_GAP + 1000)
    cluster.run_local("start")
    cluster.wait_until_settled()
    while cluster.get_cluster_status()["version"] <= version + 1000:
        cluster.run_local("stop-node", "--node", SPARE_NODE)
        cluster.run_local("start-node", "--node", SPARE_NODE)
    wait_until(cluster.are_all_nodes_up)
    cluster.kill_processes(0, 1, 2, SPARE_NODE)
    (directory / PARTITION_FILE).replace(cluster.get_data_directory(2) / PARTITION_FILE)
    check_refusal_and_recovery(cluster)


def raise_pending_epochs(cluster, stopped_node, version):
    """Restarts node 1 until all pending epochs exceed `version`. Seals need `stopped_node`."""
    def get_status(node):
        return json.loads(cluster.programs.run_command(
            "slotkv", "cluster", "status", "--json", "--seed", cluster.get_address(node)).stdout)

    def has_controller_reacted():
        status = get_status(other_node)
        return status["version"] > incarnation and status["nodes"][stopped_node]["state"] == "down"

    other_node = 2 - stopped_node
    cluster.run_local("start-node", "--node", other_node)
    incarnation = 0
    while incarnation <= version:
        cluster.run_local("start-node", "--node", 1)
        wait_until(lambda: get_status(1)["registered"])
        incarnation = get_status(1)["nodes"][1]["incarnation"]
        wait_until(has_controller_reacted)
        cluster.kill_processes(1)
    cluster.kill_processes(other_node)


@pytest.mark.parametrize("has_slot_maps", [True, False])
def test_discarded_history_below_pending_epochs_reverts_no_write(cluster, tmp_path, has_slot_maps):
    cluster.create(cores=1)
    directory, version = discard_history(cluster, tmp_path, 3 * MAX_VERSION_GAP + 1000)
    cluster.run_local("start")
    cluster.wait_until_settled()
    cluster.kill_processes(0, 1, 2)
    raise_pending_epochs(cluster, 0 if has_slot_maps else 2, version)
    (directory / PARTITION_FILE).replace(cluster.get_data_directory(2) / PARTITION_FILE)
    if not has_slot_maps:
        (cluster.get_data_directory(2) / "slot_maps").unlink()
    check_refusal_and_recovery(cluster)


def is_etcd_fenced(cluster):
    """Returns whether a node has stored its slot map in etcd, for which the command then waits."""
    result = cluster.run_cli("cluster", "restore-metadata", "--timeout", 2, expected_status=1)
    return "have not stored their slot maps" in result.stderr


def test_current_file_is_kept_if_only_etcd_and_slot_maps_are_lost(cluster, tmp_path):
    """Until another node has fenced the restored etcd, its map looks like that of a cold copy."""
    cluster.create(cores=1)
    node_command, etcd_command = (
        process.cmdline() for process in cluster.get_processes(2, ETCD_INDEX))
    etcd_directory = cluster.get_local_status()["etcd"][0]["data_directory"]
    cluster.run_local("stop")
    cluster.programs.run_command("cp", "-a", etcd_directory, tmp_path / "etcd")
    write_value(cluster, "acknowledged")
    shutil.rmtree(etcd_directory)
    (tmp_path / "etcd").rename(etcd_directory)
    (cluster.get_data_directory(2) / "slot_maps").unlink()
    cluster.programs.start_process(*etcd_command, "--logger=zap", "--log-level=error")
    result = finish_process(cluster.start_server(2, node_command), expected_status=1)
    assert "If only etcd was restored, keep the file" in result.stderr

    for node in 0, 1:
        cluster.run_local("start-node", "--node", node)
    wait_until(lambda: is_etcd_fenced(cluster))
    cluster.run_local("start-node", "--node", 2)
    cluster.run_cli("cluster", "restore-metadata", "--timeout", TIMEOUT_SECONDS)
    cluster.wait_until_settled()
    assert cluster.connect_to_cluster().get("key") == b"acknowledged"


def check_directory_refusal(cluster, directory, are_others_running):
    if are_others_running:
        cluster.run_local("start")
        cluster.wait_until_settled()
        cluster.run_local("stop-node", "--node", 2)
    shutil.rmtree(cluster.get_data_directory(2))
    directory.rename(cluster.get_data_directory(2))
    assert "a return to a cold copy" in cluster.run_local("start", expected_status=1).stderr
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.run_local("start")
    cluster.wait_until_settled()
    assert cluster.connect_to_cluster().get("key") == b"acknowledged"


@pytest.mark.parametrize("are_others_running", [True, False])
def test_directory_of_a_discarded_history_does_not_pass_for_a_rollback_of_etcd(
        cluster, tmp_path, are_others_running):
    cluster.create(cores=1)
    directory, _ = discard_history(cluster, tmp_path, 3 * MAX_VERSION_GAP + 1000)
    check_directory_refusal(cluster, directory, are_others_running)


def restore_metadata(cluster):
    """Runs the cluster for one restore of an empty etcd, and returns the version before it."""
    cluster.run_local("start")
    cluster.wait_until_settled()
    version = cluster.get_cluster_status()["version"]
    etcd_address = cluster.get_local_status()["etcd"][0]["address"]
    cluster.programs.run_command("etcdctl", "--endpoints", etcd_address, "--command-timeout=60s",
                                 "del", "--prefix", "/slotkv/")
    wait_until(lambda: cluster.get_cluster_status()["metadata"] == "stale")
    cluster.run_cli("cluster", "restore-metadata", "--timeout", TIMEOUT_SECONDS)
    cluster.wait_until_settled()
    cluster.run_local("stop")
    return version


@pytest.mark.parametrize("skipped_by", ["restart", "restore"])
def test_directory_of_a_discarded_history_with_a_restore_is_refused(cluster, tmp_path, skipped_by):
    """`skipped_by` is the event of the discarded history that skips the kept history's version."""
    cluster.create(cores=1)
    cluster.run_local("stop")
    save_cluster(cluster, tmp_path / "copy")
    if skipped_by == "restart":
        min_version = write_value(cluster, "acknowledged") + 3 * MAX_VERSION_GAP + 1000
        save_cluster(cluster, tmp_path / "kept")
        restore_cluster(cluster, tmp_path / "copy")
        while write_value(cluster, "discarded") <= min_version:
            pass
    version = restore_metadata(cluster)
    write_value(cluster, "discarded")
    directory = cluster.get_data_directory(2).rename(tmp_path / "discarded")
    if skipped_by == "restart":
        restore_cluster(cluster, tmp_path / "kept")
    else:
        restore_cluster(cluster, tmp_path / "copy")
        while write_value(cluster, "acknowledged") <= version + 1000:
            pass
    check_directory_refusal(cluster, directory, are_others_running=True)
