"""Nodes fail while others cannot read etcd, which keeps running, restarts or is restored."""

import itertools
import json
import shutil
import time

import pytest
import redis
import redis.crc

from harness.programs import wait_until

GAP_SECONDS = 6  # Nodes trust etcd after a gap in their reads of up to 4.5 s.


def is_map_confirmed(experiment, node):
    return "too few nodes with data" not in " ".join(experiment.get_status(node)["problems"])


def wait_until_marked_down(experiment, observer, nodes):
    wait_until(lambda: all(experiment.get_status(observer)["nodes"][node]["state"] == "down"
                           for node in nodes))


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


def test_map_is_confirmed_after_half_of_the_nodes_die_in_an_etcd_outage(cluster):
    cluster.create(nodes=4, cores=1)
    [etcd] = cluster.get_processes(4)
    etcd.suspend()
    cluster.kill_processes(2, 3)
    time.sleep(GAP_SECONDS)
    etcd.resume()
    wait_until(lambda: cluster.get_cluster_status()["slots"]["degraded"] > 0)
    wait_until(lambda: "too few nodes" not in " ".join(cluster.get_cluster_status()["problems"]))


@pytest.mark.xfail(strict=False, reason="the survivors cannot tell a restart of etcd from a backup")
def test_map_is_confirmed_after_half_of_the_nodes_die_in_a_restart_of_etcd(experiment):
    cluster = experiment.cluster
    cluster.create(nodes=4, cores=1)
    command = cluster.get_processes(4)[0].cmdline()
    cluster.kill_processes(4, 2, 3)
    time.sleep(GAP_SECONDS)
    cluster.programs.start_process(*command)
    wait_until_marked_down(experiment, 0, [2, 3])
    time.sleep(2)
    assert is_map_confirmed(experiment, 0)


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


def test_stale_majority_does_not_roll_a_slot_back(partitionable_experiment, tmp_path):
    experiment = partitionable_experiment
    cluster = experiment.cluster
    experiment.start_small_cluster(5, "spin-interval=0", "repair-delay=1s")
    leader = 0
    key = cluster.list_keys_of_leader(leader, 1)[0].decode()
    followers = [node for node in experiment.list_other_nodes(leader)
                 if redis.crc.key_slot(key.encode()) in list_held_slots(cluster, node)]
    assert len(followers) == 2

    def write_value(node, value):
        try:
            return cluster.connect_to_node(node).set(key, value)
        except redis.ResponseError:
            return False

    assert write_value(leader, "old")
    etcd_address = cluster.get_local_status()["etcd"][0]["address"]
    cluster.programs.run_command("etcdctl", "--endpoints", etcd_address, "snapshot", "save",
                                 tmp_path / "backup")
    endpoints, etcd = experiment.get_endpoints()
    links = list(itertools.product(
        [endpoints[node] for node in experiment.list_other_nodes(*followers)],
        [etcd, *(endpoints[node] for node in followers)],
    ))
    with experiment.cut_links(links + [link[::-1] for link in links]):
        end_time = time.monotonic() + GAP_SECONDS
        wait_until(lambda: any(write_value(node, "new") for node in followers))
        time.sleep(max(0, end_time - time.monotonic()))
        cluster.kill_processes(*followers)
        restore_etcd(experiment, tmp_path / "backup")

    wait_until_marked_down(experiment, leader, followers)
    cluster.seed = cluster.get_address(leader)
    cluster.run_cli("get", key, "--timeout", 3, expected_status=1)
    assert not is_map_confirmed(experiment, leader)
