"""Nodes fail while etcd is paused, restarts, or returns to an earlier state."""

import itertools
import json
import shutil
import time

import psutil
import pytest
import redis
import redis.crc

from harness.cluster import has_exited
from harness.programs import TIMEOUT_SECONDS, finish_process, wait_until

GAP_SECONDS = 6
SLOT_COUNT = 16384


def is_map_confirmed(experiment, node):
    return "too few nodes with data" not in " ".join(experiment.get_status(node)["problems"])


def wait_until_marked_down(experiment, observer, nodes):
    wait_until(lambda: all(experiment.get_status(observer)["nodes"][node]["state"] == "down"
                           for node in nodes))


def is_registered(cluster, node):
    try:
        status = json.loads(cluster.connect_to_node(node).execute_command("SLOTKV", "STATUS"))
    except redis.ConnectionError:
        return False
    return status.get("control", {}).get("peer_count", 0) > 0


def list_held_slots(cluster, node):
    request = json.dumps({"command": "digest", "positions": True})
    reply = json.loads(cluster.connect_to_node(node).execute_command("SLOTKV", "ADMIN", request))
    return [position[0] for position in reply["positions"]]


def restore_etcd(experiment, snapshot_path):
    """Restarts every member from the snapshot, with the member IDs that it had."""
    cluster = experiment.cluster
    indexes = experiment.list_etcd_indexes()
    commands = [process.cmdline() for process in cluster.get_processes(*indexes)]
    cluster.kill_processes(*indexes)
    for command, member in zip(commands, cluster.get_local_status()["etcd"]):
        shutil.rmtree(member["data_directory"])
        flags = [flag for flag in command if flag.startswith(("--name", "--data-dir", "--initial"))]
        cluster.programs.run_command("etcdctl", "snapshot", "restore", snapshot_path, *flags)
    for command in commands:
        cluster.programs.start_process(*command, "--logger=zap", "--log-level=error")


@pytest.mark.parametrize("etcd_fault", ["pause", "restart"])
def test_slots_fail_over_from_two_nodes_that_die_in_an_outage_of_etcd(cluster, etcd_fault):
    cluster.create(nodes=5, cores=1, memory="128MiB")
    other_slots = set(list_held_slots(cluster, 4))
    key = next(key for key in cluster.list_keys_of_leader(3, 100)
               if redis.crc.key_slot(key) not in other_slots).decode()
    cluster.run_cli("put", key, "hello")
    [etcd] = cluster.get_processes(5)
    etcd_command = etcd.cmdline()
    etcd.suspend()
    cluster.kill_processes(3, 4)
    time.sleep(GAP_SECONDS)
    if etcd_fault == "pause":
        etcd.resume()
    else:
        cluster.kill_processes(5)
        cluster.programs.start_process(*etcd_command, "--logger=zap", "--log-level=error")
    cluster.run_cli("put", key, "new", "--timeout", TIMEOUT_SECONDS)
    assert cluster.run_cli("get", key).stdout == b"new"


@pytest.mark.parametrize("is_controller", [False, True])
def test_node_that_is_killed_in_a_pause_of_etcd_rejoins(experiment, is_controller):
    cluster = experiment.cluster
    experiment.start_small_cluster(3, "spin-interval=0")
    node = (experiment.get_status(0)["controller"] + (0 if is_controller else 1)) % 3
    key = cluster.list_keys_of_leader(node, 1)[0].decode()
    cluster.run_cli("put", key, "hello")
    with experiment.pause_processes(*experiment.list_etcd_indexes()):
        cluster.kill_processes(node)
        time.sleep(GAP_SECONDS)
    experiment.start_node(node)
    experiment.wait_until_settled()
    assert cluster.run_cli("get", key).stdout == b"hello"


def test_every_slot_fails_over_from_the_controllers_rack_of_three(cluster):
    cluster.create(nodes=9, racks=3, cores=1, memory="128MiB", disk="256MiB")
    rack = cluster.get_cluster_status()["controller"] % 3
    keys = [cluster.list_keys_of_leader(node, 1)[0].decode() for node in range(9)]
    cluster.seed = cluster.get_address((rack + 1) % 3)
    cluster.kill_processes(*range(rack, 9, 3))
    for key in keys:
        cluster.run_cli("put", key, "new")
    wait_until(lambda: cluster.get_cluster_status()["slots"]["degraded"] == SLOT_COUNT)


def test_half_of_the_nodes_fail_over_once_another_returns(cluster):
    cluster.create(nodes=4, cores=1, memory="128MiB")
    [key] = cluster.list_keys_of_leader(3, 1)
    *followers, other_node = sorted(
        range(3), key=lambda node: redis.crc.key_slot(key) not in list_held_slots(cluster, node))
    key = key.decode()
    cluster.seed = cluster.get_address(followers[0])
    cluster.kill_processes(other_node, 3)
    wait_until(lambda: not cluster.get_cluster_status()["map_confirmed"])
    cluster.run_cli("put", key, "lost", "--timeout", 2, expected_status=1)
    cluster.run_local("start-node", "--node", other_node)
    cluster.run_cli("put", key, "new", "--timeout", TIMEOUT_SECONDS)
    assert cluster.run_cli("get", key).stdout == b"new"


@pytest.mark.parametrize("etcd_state, disk_state", [
    ("empty", "old"), ("backup", "old"), ("backup", "empty"),
])
def test_lost_etcd_and_one_bad_disk_lose_no_write(cluster, tmp_path, etcd_state, disk_state):
    cluster.create(cores=1, memory="128MiB", disk="256MiB")
    cluster.run_local("add-node")
    cluster.wait_until_settled()
    key = cluster.list_keys_of_leader(2, 1)[0].decode()
    cluster.run_cli("put", key, "old")
    cluster.seed = cluster.get_address(2)
    data_directory = cluster.get_data_directory(2)
    etcd_directory = cluster.get_local_status()["etcd"][0]["data_directory"]
    etcd_command = cluster.get_processes(4)[0].cmdline()

    cluster.kill_processes(0)
    wait_until(lambda: cluster.get_cluster_status()["slots"]["degraded"] == SLOT_COUNT)
    time.sleep(1)  # The cluster is idle, so the copies are consistent.
    shutil.copytree(data_directory, tmp_path / "node")
    shutil.copytree(etcd_directory, tmp_path / "etcd")
    cluster.kill_processes(1)
    cluster.run_cli("put", key, "new", "--timeout", TIMEOUT_SECONDS)  # On nodes 2 and 3.

    cluster.kill_processes(2, 3, 4)
    shutil.rmtree(etcd_directory)
    shutil.rmtree(data_directory)
    if etcd_state == "backup":
        shutil.copytree(tmp_path / "etcd", etcd_directory)
    if disk_state == "old":
        shutil.copytree(tmp_path / "node", data_directory)
    cluster.programs.start_process(*etcd_command, "--logger=zap", "--log-level=error")
    for node in (0, 1, 2):
        cluster.run_local("start-node", "--node", node)
    cluster.seed = cluster.get_address(1)
    if etcd_state == "empty":
        wait_until(lambda: cluster.get_cluster_status()["metadata"] == "stale")
        result = cluster.run_cli("cluster", "restore-metadata", "--timeout", 5, expected_status=1)
        assert "nodes 3 have not stored" in result.stderr
    cluster.run_cli("get", key, "--timeout", 10, expected_status=1)

    cluster.run_local("start-node", "--node", 3)
    wait_until(lambda: cluster.get_cluster_status()["metadata"] == "stale")
    cluster.run_cli("cluster", "restore-metadata")
    assert cluster.run_cli("get", key, "--timeout", TIMEOUT_SECONDS).stdout == b"new"


def test_empty_node_that_registers_in_a_rolled_back_etcd_rejoins(cluster, tmp_path):
    cluster.create(cores=1, memory="128MiB", disk="256MiB")
    etcd_directory = cluster.get_local_status()["etcd"][0]["data_directory"]
    *peers, etcd = cluster.get_processes(0, 1, 3)
    etcd_command, node_command = etcd.cmdline(), cluster.get_processes(2)[0].cmdline()
    etcd.suspend()
    shutil.copytree(etcd_directory, tmp_path / "etcd")
    etcd.resume()
    for _ in range(2):
        cluster.kill_processes(2)
        cluster.run_local("start")

    for peer in peers:
        peer.suspend()
    cluster.kill_processes(2, 3)
    shutil.rmtree(etcd_directory)
    shutil.copytree(tmp_path / "etcd", etcd_directory)
    data_directory = cluster.get_data_directory(2)
    shutil.rmtree(data_directory)
    data_directory.mkdir()
    cluster.programs.start_process(*etcd_command, "--logger=zap", "--log-level=error")
    process = cluster.start_server(2, node_command)
    wait_until(lambda: is_registered(cluster, 2))
    for peer in peers:
        peer.resume()
    wait_until(lambda: cluster.get_cluster_status()["metadata"] == "stale")
    cluster.run_cli("cluster", "restore-metadata")
    cluster.run_cli("cluster", "wait-healthy")
    assert process.poll() is None


def test_lone_leader_continues_with_a_later_node_only_after_force_recover(experiment):
    cluster = experiment.cluster
    experiment.start_small_cluster(3, "spin-interval=0")
    key = cluster.list_keys_of_leader(0, 1)[0].decode()
    cluster.run_cli("put", key, "hello")
    cluster.run_cli("cluster", "verify")
    cluster.kill_processes(1, 2)
    experiment.add_node()
    wait_until_marked_down(experiment, 0, [1, 2])

    # After a restore of etcd, nodes 1 and 2 would know nothing of a configuration with node 3.
    cluster.run_cli("put", key, "lost", "--timeout", 4, expected_status=1)
    assert not is_map_confirmed(experiment, 0)
    cluster.run_cli("cluster", "force-recover", "--accept-data-loss", "--stopped-nodes", "1,2")
    wait_until(lambda: experiment.get_status(0)["slots"]["degraded"] == 16384)
    cluster.run_cli("put", key, "new")
    assert cluster.run_cli("get", key).stdout == b"new"


def test_stale_nodes_do_not_roll_a_slot_back(partitionable_experiment, tmp_path):
    experiment = partitionable_experiment
    cluster = experiment.cluster
    experiment.start_small_cluster(5, "spin-interval=0", "repair-delay=1s")
    leader = 0
    key = cluster.list_keys_of_leader(leader, 1)[0].decode()
    # The two followers and one other node.
    majority = sorted(
        experiment.list_other_nodes(leader),
        key=lambda node: redis.crc.key_slot(key.encode()) not in list_held_slots(cluster, node),
    )[:3]

    def write_value(node, value):
        try:
            return cluster.connect_to_node(node).set(key, value)
        except redis.ResponseError:
            return False

    assert write_value(leader, "old")
    # A stale node that stored a map after the backup would detect the rollback by itself.
    processes = cluster.get_processes(*experiment.nodes)
    for process in processes:
        process.suspend()
    etcd_address = cluster.get_local_status()["etcd"][0]["address"]
    cluster.programs.run_command("etcdctl", "--endpoints", etcd_address, "snapshot", "save",
                                 tmp_path / "backup")
    endpoints, etcd = experiment.get_endpoints()
    links = list(itertools.product(
        [endpoints[node] for node in experiment.list_other_nodes(*majority)],
        [etcd, *(endpoints[node] for node in majority)],
    ))
    with experiment.cut_links(links + [link[::-1] for link in links]):
        for process in processes:
            process.resume()
        end_time = time.monotonic() + GAP_SECONDS
        wait_until(lambda: any(write_value(node, "new") for node in majority))
        time.sleep(max(0, end_time - time.monotonic()))
        cluster.kill_processes(*majority)
        restore_etcd(experiment, tmp_path / "backup")

    wait_until_marked_down(experiment, leader, majority)
    cluster.seed = cluster.get_address(leader)
    cluster.run_cli("get", key, "--timeout", 3, expected_status=1)
    assert not is_map_confirmed(experiment, leader)


def empty_etcd(cluster, etcd_process):
    """Replaces the only member of etcd by an empty one, and returns its process."""
    command = etcd_process.cmdline()
    etcd_process.kill()
    wait_until(lambda: has_exited(etcd_process))
    shutil.rmtree(cluster.get_local_status()["etcd"][0]["data_directory"])
    return psutil.Process(
        cluster.programs.start_process(*command, "--logger=zap", "--log-level=error").pid)


def test_node_that_a_forced_restore_has_skipped_does_not_reinstate_its_history(cluster):
    cluster.create(cores=1, disk="256MiB")
    cluster.run_cli("put", "key", "old")
    cluster.run_cli("cluster", "verify")
    node, etcd = cluster.get_processes(2, 3)
    node_command = node.cmdline()
    cluster.kill_processes(0, 1)
    cluster.seed = cluster.get_address(2)
    cluster.run_local("add-node")
    wait_until(lambda: [node["state"] for node in cluster.get_cluster_status()["nodes"]]
               == ["down", "down", "up", "up"])
    cluster.run_cli("cluster", "force-recover", "--accept-data-loss", "--stopped-nodes", "0,1")
    wait_until(lambda: cluster.get_cluster_status()["slots"]["degraded"] == SLOT_COUNT)
    # This raises the map version of the history above that of the forced restore below.
    etcd = empty_etcd(cluster, etcd)
    wait_until(lambda: cluster.get_cluster_status()["metadata"] == "stale")
    cluster.run_cli("cluster", "restore-metadata")
    cluster.run_cli("put", "key", "discarded", "--timeout", TIMEOUT_SECONDS)

    cluster.kill_processes(2, 3)
    empty_etcd(cluster, etcd)
    for node in (0, 1):
        cluster.run_local("start-node", "--node", node)
    cluster.seed = cluster.get_address(0)
    cluster.run_cli("cluster", "restore-metadata", "--force")
    wait_until(lambda: all(is_registered(cluster, node) for node in (0, 1)))
    cluster.run_cli("cluster", "force-recover", "--accept-data-loss", "--stopped-nodes", "0,1,2")
    cluster.run_cli("put", "key", "new", "--timeout", TIMEOUT_SECONDS)

    result = finish_process(cluster.start_server(2, node_command), expected_status=1,
                            timeout_seconds=TIMEOUT_SECONDS)
    assert "a forced restore or recovery has separated" in result.stderr
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.run_local("start-node", "--node", 2)
    cluster.run_cli("cluster", "wait-healthy", "--timeout", TIMEOUT_SECONDS)
    assert cluster.run_cli("get", "key").stdout == b"new"
