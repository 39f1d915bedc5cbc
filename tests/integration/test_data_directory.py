"""A data directory serves one process, of one node, of one cluster."""

import json
import shutil

from harness.bulk import write_values
from harness.programs import MIB, format_flags


def swap_directories(first_directory, second_directory):
    temporary_directory = first_directory.rename(first_directory.with_name("swapped"))
    second_directory.rename(first_directory)
    temporary_directory.rename(second_directory)


def test_locked_directory_is_refused(cluster):
    cluster.create()
    cluster.run_cli("put", "key", "value")
    pids = cluster.get_pids()
    other_ports = format_flags(listen=cluster.get_address(97), peer_listen=cluster.get_address(98))
    error = cluster.programs.get_error(*cluster.get_processes(0)[0].cmdline(), *other_ports)
    assert str(cluster.get_data_directory(0)) in error and "lock" in error
    assert cluster.get_pids() == pids
    assert cluster.run_cli("get", "key").stdout == b"value"


def test_directory_of_another_node_is_refused(cluster):
    cluster.create()
    cluster.run_cli("put", "key", "value")
    cluster.run_local("stop")
    directories = (cluster.get_data_directory(0), cluster.get_data_directory(1))
    swap_directories(*directories)
    error = cluster.run_local("start-node", "--node", 0, expected_status=1).stderr
    assert "node 1" in error

    swap_directories(*directories)
    cluster.run_local("start")
    assert cluster.run_cli("get", "key").stdout == b"value"


def test_directory_of_another_cluster_is_refused(cluster, other_cluster):
    for each_cluster, value in ((cluster, "own"), (other_cluster, "foreign")):
        each_cluster.create()
        each_cluster.run_cli("put", "key", value)
    foreign_cluster_id = other_cluster.get_cluster_status()["cluster_id"]
    other_cluster.run_local("stop")
    cluster.kill_processes(2)
    shutil.rmtree(cluster.get_data_directory(2))
    other_cluster.get_data_directory(2).rename(cluster.get_data_directory(2))

    error = cluster.run_local("start-node", "--node", 2, expected_status=1).stderr
    assert f"slot_maps belongs to cluster ID {foreign_cluster_id}" in error
    (cluster.get_data_directory(2) / "slot_maps").unlink()
    error = cluster.run_local("start-node", "--node", 2, expected_status=1).stderr
    assert f"identity.json belongs to cluster ID {foreign_cluster_id}" in error
    assert cluster.run_cli("get", "key", "--timeout", 120).stdout == b"own"


def test_creation_resumes_after_a_crash_at_each_file(cluster):
    cluster.create()
    cluster.run_cli("put", "a key above sixteen bytes", "value")
    directory = cluster.get_data_directory(2)
    names = ["identity.json", "storage.layout", "partition-0.data", "partition-1.data", "slot_maps",
             "table_catalog"]
    for index, interrupted_name in enumerate(names):
        cluster.kill_processes(2)
        for name in names[index + 1:]:
            (directory / name).unlink()
        for path in directory.glob("*.data"):
            path.write_bytes(b"")
        path = directory / interrupted_name
        if index < 2:
            path = path.rename(directory / f"{interrupted_name}.tmp")
        path.write_bytes(b"torn")
        cluster.run_local("start-node", "--node", 2)
        cluster.run_cli("cluster", "wait-healthy")
        assert json.loads(cluster.run_cli("cluster", "verify", "--json").stdout)["key_count"] == 1
        copy_names = [f"{name}.copy" for name in names[:2]]
        assert sorted(path.name for path in directory.iterdir()) == sorted(names + copy_names)


def test_damaged_file_is_closed(cluster):
    cluster.create()
    cluster.kill_processes(2)
    directory = cluster.get_data_directory(2)
    (directory / "partition-0.data").write_bytes(b"x" * MIB)
    cluster.run_local("start-node", "--node", 2)
    cluster.run_cli("cluster", "wait-healthy")
    assert (directory / "partition-0.data.damaged").exists()
    open_paths = [file.path for file in cluster.get_processes(2)[0].open_files()]
    assert [path for path in open_paths if "partition-0" in path] == [
        str(directory.resolve() / "partition-0.data")
    ]


def test_check_config_refuses_a_smaller_disk(cluster):
    cluster.create(disk=256 * MIB)
    command = [*cluster.get_processes(0)[0].cmdline(), "--check-config"]
    cluster.programs.run_command(*command)
    assert "cannot shrink" in cluster.programs.get_error(*command, "--disk", 200 * MIB)


def test_restart_changes_the_order_of_keys(cluster):
    """A stored hash secret would let keys that collide abort a node at every start."""
    cluster.create()
    write_values(cluster, {f"{{tag}}{index}": "" for index in range(100)})
    key_lists = []
    for _ in range(2):
        cluster.wait_until_settled()
        key_lists.append(list(cluster.connect_to_cluster().scan_iter(count=1000)))
        cluster.kill_processes(0, 1, 2)
        cluster.run_local("start")
    assert sorted(key_lists[0]) == sorted(key_lists[1])
    assert key_lists[0] != key_lists[1]
