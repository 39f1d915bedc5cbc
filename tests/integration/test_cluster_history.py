"""Full stops, cold copies and forced recoveries confuse no table, catalog, cursor or placement."""

import json
import shutil

import numpy
import pytest

from harness.bulk import connect_native_client, import_client_package
from harness.programs import KIB, wait_until

IDS = numpy.arange(100)
ROWS = numpy.ones((len(IDS), 4), "float32")
ETCD_INDEX = 3


def get_catalog_path(cluster, node):
    return cluster.get_data_directory(node) / "table_catalog"


def create_stored_table(cluster, client, name, nodes):
    """Returns a new table, once the file of each of `nodes` has it."""
    table = client.create_table(name, "float32", 4)
    table.put_rows(IDS, ROWS)
    for node in nodes:
        wait_until(lambda: name.encode() in get_catalog_path(cluster, node).read_bytes())
    return table


def list_table_names(cluster):
    with connect_native_client(cluster) as client:
        return [table.name for table in client.list_tables()]


def wait_for_exit_status_zero(cluster, *arguments):
    def run_command():
        process = cluster.programs.start_process("slotkv", *arguments, "--seed", cluster.seed)
        process.communicate()
        return process.returncode == 0

    wait_until(run_command)


def start_nodes(cluster, *nodes):
    for node in nodes:
        cluster.run_local("start-node", "--node", node)


def test_lost_catalog_continues_from_an_own_file_only_after_force_recover(cluster, other_cluster,
                                                                          tmp_path):
    other_cluster.create(cores=1)
    with connect_native_client(other_cluster) as client:
        for index in range(5):
            create_stored_table(other_cluster, client, f"foreign{index}", [0])
    other_cluster.run_local("stop")
    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        create_stored_table(cluster, client, "items", [2])
        shutil.copy(get_catalog_path(cluster, 2), tmp_path / "outdated")
        for name in "recent", "lost":
            lost_version = create_stored_table(cluster, client, name, []).version
        # This recovery has nothing to do, and must not permit the one below.
        cluster.run_cli("cluster", "force-recover", "--accept-data-loss")
    cluster.kill_processes(0, 1, 2)
    shutil.copy(get_catalog_path(other_cluster, 0), get_catalog_path(cluster, 0))
    get_catalog_path(cluster, 1).unlink()
    shutil.copy(tmp_path / "outdated", get_catalog_path(cluster, 2))
    start_nodes(cluster, 0, 1, 2)
    wait_until(lambda: any("no node has version" in log
                           for log in cluster.read_node_logs().values()))
    wait_until(lambda: cluster.get_cluster_status()["slots"]["healthy"] == 16384)
    cluster.run_cli("cluster", "force-recover")
    cluster.run_cli("table", "list", "--timeout=1", expected_status=1)

    cluster.run_cli("cluster", "force-recover", "--accept-data-loss")
    assert list_table_names(cluster) == ["items"]
    with connect_native_client(cluster) as client:
        assert client.open_table("items").get_rows(IDS)[1].all()
        assert client.create_table("new", "float32", 4).version > lost_version


def test_table_id_is_not_reused_after_a_forced_restore(cluster):
    cluster.create(cores=1)
    etcd_command = cluster.get_processes(ETCD_INDEX)[0].cmdline()
    with connect_native_client(cluster) as trainer:
        create_stored_table(cluster, trainer, "items", [0])
        cluster.kill_processes(0)
        lost_table = create_stored_table(cluster, trainer, "clicks", [])
        cluster.kill_processes(1, 2, ETCD_INDEX)
        shutil.rmtree(cluster.get_local_status()["etcd"][0]["data_directory"])
        for node in 1, 2:
            shutil.rmtree(cluster.get_data_directory(node))
        cluster.programs.start_process(*etcd_command)
        start_nodes(cluster, 0)
        wait_for_exit_status_zero(cluster, "cluster", "restore-metadata", "--force")
        start_nodes(cluster, 1, 2)

        def recover_slots():
            wait_for_exit_status_zero(cluster, "cluster", "force-recover", "--accept-data-loss",
                                      "--stopped-nodes=0,1,2")
            return cluster.get_cluster_status()["healthy"]

        wait_until(recover_slots)
        with connect_native_client(cluster) as client:
            assert create_stored_table(cluster, client, "users", []).version > lost_table.version
        with pytest.raises(import_client_package().TableDroppedError):
            lost_table.get_rows(IDS)
    assert list_table_names(cluster) == ["items", "users"]


def test_start_reserves_the_space_that_a_copy_of_the_catalog_lacks(cluster, tmp_path):
    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        create_stored_table(cluster, client, "items", [0])
    cluster.run_local("stop")
    path = get_catalog_path(cluster, 0)
    cluster.programs.run_command("cp", "--reflink=never", "--sparse=always", path,
                                 tmp_path / "copy")
    cluster.programs.run_command("cp", "--reflink=never", "--sparse=always", "--remove-destination",
                                 tmp_path / "copy", path)
    assert path.stat().st_blocks * 512 < 256 * KIB
    cluster.run_local("start")
    assert list_table_names(cluster) == ["items"]
    wait_until(lambda: path.stat().st_blocks * 512 >= 256 * KIB)


def test_increment_after_a_rollback_to_a_cold_copy_has_the_new_history(cluster, tmp_path):
    keys = [b"{tag}%d" % index for index in range(20)]
    paths = [tmp_path / "full", tmp_path / "increment"]

    def restart_and_write(written_keys, value):
        cluster.run_local("start")
        cluster.wait_until_settled()
        with connect_native_client(cluster) as client:
            for key in written_keys:
                client.put(key, value)
        return cluster.get_cluster_status()

    cluster.create(cores=1)
    restart_and_write(keys, b"initial")
    cluster.kill_processes(0, 1, 2, ETCD_INDEX)
    cluster.programs.run_command("cp", "-a", cluster.directory, tmp_path / "copy")
    lost_status = restart_and_write(keys[:5], b"rolled back")
    cluster.run_cli("dump", paths[0])
    cluster.kill_processes(0, 1, 2, ETCD_INDEX)
    shutil.rmtree(cluster.directory)
    cluster.programs.run_command("cp", "-a", tmp_path / "copy", cluster.directory)
    status = restart_and_write(keys[5:], b"new")
    # Whether equal versions give a slot the same epoch twice depends on the timing.
    versions = [{node["incarnation"] for node in value["nodes"]} for value in (lost_status, status)]
    assert not versions[0] & versions[1]
    cluster.run_cli("dump", paths[1], "--since", paths[0])
    with connect_native_client(cluster) as client:
        client.delete_many(keys)
        cluster.run_cli("restore", *paths)
        assert client.get_many(keys) == [b"initial"] * 5 + [b"new"] * 15


def test_client_follows_the_lower_map_versions_after_a_rollback(cluster, tmp_path):
    items = {b"%d" % index: b"value" for index in range(100)}
    cluster.create(cores=1)
    cluster.kill_processes(0, 1, 2, ETCD_INDEX)
    cluster.programs.run_command("cp", "-a", cluster.directory, tmp_path / "copy")
    cluster.run_local("start")
    # A restore skips more versions than the restarts after the rollback can.
    etcd_command = cluster.get_processes(ETCD_INDEX)[0].cmdline()
    cluster.kill_processes(ETCD_INDEX)
    shutil.rmtree(cluster.get_local_status()["etcd"][0]["data_directory"])
    etcd = cluster.programs.start_process(*etcd_command)
    wait_for_exit_status_zero(cluster, "cluster", "restore-metadata")
    wait_until(lambda: cluster.get_cluster_status()["settled"])
    with connect_native_client(cluster) as client:
        client.put_many(items)
        discarded_version = cluster.get_cluster_status()["version"]
        etcd.kill()
        etcd.wait()
        cluster.kill_processes(0, 1, 2)
        shutil.rmtree(cluster.directory)
        cluster.programs.run_command("cp", "-a", tmp_path / "copy", cluster.directory)
        cluster.run_local("start")
        cluster.run_cli("cluster", "move-slots", "--slots=0-16383", "--to=0")
        cluster.wait_until_settled()
        assert cluster.get_cluster_status()["version"] < discarded_version
        client.put_many(items)


def test_nodes_that_stop_in_turn_get_their_replicas_back(cluster):
    def get_counts(field):
        return [node[field] for node in cluster.get_cluster_status()["nodes"]]

    def is_serving_without(node):
        status = json.loads(cluster.connect_to_node(0).execute_command("SLOTKV", "STATUS"))
        slots = status["slots"]
        return (status["nodes"][node]["replicas"] == 0
                and slots["unavailable"] + slots["reconfiguring"] == 0)

    cluster.create(nodes=5, cores=1, server_option="spin-interval=0")
    cluster.wait_until_settled()
    expected_counts = get_counts("replicas")
    for node in 4, 3:
        cluster.get_processes(node)[0].terminate()
        wait_until(lambda: cluster.get_pids()[node] is None and is_serving_without(node))
    assert get_counts("target_replicas") != expected_counts
    cluster.run_local("stop")
    cluster.run_local("start")
    cluster.wait_until_settled()
    assert get_counts("replicas") == expected_counts


def test_full_node_with_more_than_its_share_is_not_healthy(cluster):
    cluster.create(cores=1, disk="64MiB", server_option="spin-interval=0")
    cluster.run_local("add-node")
    cluster.run_cli("cluster", "move-slots", "--slots=0-16383", "--from=3", "--to=0")
    cluster.wait_until_settled()
    with connect_native_client(cluster) as client, \
            pytest.raises(import_client_package().ClusterFullError):
        for index in range(1000):
            client.put(b"%d" % index, bytes(128 * KIB))
    wait_until(lambda: cluster.get_cluster_status()["overfilled_node"])
    result = cluster.run_cli("cluster", "wait-healthy", "--timeout=1", expected_status=1)
    assert "run `slotkv cluster rebalance`" in result.stderr


def test_force_recover_refuses_while_a_dead_node_is_not_marked_down(cluster):
    cluster.create(nodes=4, cores=1, server_option="spin-interval=0")
    cluster.wait_until_settled()
    incarnation = cluster.get_cluster_status()["nodes"][0]["incarnation"]
    # A single running node marks no other one down.
    for process in cluster.get_processes(0, 1, 2, 3):
        process.suspend()
    cluster.kill_processes(0, 1, 2, 3)
    start_nodes(cluster, 0)
    wait_until(lambda: cluster.get_cluster_status()["nodes"][0]["incarnation"] > incarnation)
    for flags in [], ["--accept-data-loss", "--stopped-nodes=0"]:
        result = cluster.run_cli("cluster", "force-recover", *flags, expected_status=1)
        assert "nodes 1, 2, 3 do not answer" in result.stderr
