"""A cluster has returned to a cold copy, and one node starts with its directory from before that.

The discarded history has had one plain `restore-metadata`. The other two nodes keep running. The
operator runs `restore-metadata`, as `status` advises, and starts the nodes that have exited. In the
control run, the discarded history has had no restore.
"""
# Depends on timing

import os
import shutil
import signal
import subprocess
import time

from harness import (
    IS_CONTROL_RUN,
    Cluster,
    execute_resp,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)

KEYS = [f"key{index}" for index in range(100)]
NODES = range(3)
ETCD_DIRECTORY = "etcd-127.0.0.1"
MAX_VERSION_GAP = 2**20  # A node's start skips a random count of map versions.
MAX_RESTART_COUNT = 12


def stop_cluster(cluster):
    cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGTERM)
    for process in cluster.processes:
        process.kill()
        process.wait()


def start_cluster(cluster):
    cluster.start_etcd()
    for node in NODES:
        cluster.start_node(node)
    require_condition(cluster.wait_until_settled(), "the cluster did not settle")


def copy_directories(source, destination):
    destination.mkdir(exist_ok=True)
    for name in [ETCD_DIRECTORY, *(f"node{node}" for node in NODES)]:
        shutil.rmtree(destination / name, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", source / name, destination], check=True)


def write_keys(cluster, value):
    for key in KEYS:
        reply = execute_resp(cluster.get_address(0), "SET", key, value)
        require_condition(reply == "OK", f"SET failed: {reply}")


def restart_node(cluster, node):
    cluster.stop_nodes(node, signal_number=signal.SIGTERM)
    cluster.start_node(node)
    is_registered = wait_until(lambda: cluster.get_status(node).get("registered"), 30)
    require_condition(is_registered, f"node {node} did not register")


def start_exited_nodes(cluster):
    for node in set(NODES) - set(cluster.list_running_nodes()):
        lines = (cluster.directory / f"node{node}.log").read_text().splitlines()
        log_message(f"node {node} has exited:", lines[-1])
        cluster.start_node(node)


def check_values():
    cluster = Cluster(disk="128MiB").start_cluster()
    copy_directory = cluster.directory / "copy"
    write_keys(cluster, "copied")
    copy_version = cluster.get_status()["version"]
    stop_cluster(cluster)
    copy_directories(cluster.directory, copy_directory)

    start_cluster(cluster)
    for _ in range(MAX_RESTART_COUNT):
        if cluster.get_status()["version"] >= copy_version + 4 * MAX_VERSION_GAP:
            break
        restart_node(cluster, 2)
    require_condition(cluster.wait_until_settled(), "the restarts did not settle")
    if not IS_CONTROL_RUN:
        subprocess.run(
            ["etcdctl", f"--endpoints={cluster.get_etcd_endpoints()}", "del", "--prefix", "/"],
            check=True,
            capture_output=True,
            env={**os.environ, "ETCDCTL_API": "3"},
        )
        time.sleep(2)
        require_condition(cluster.run_command("restore-metadata").returncode == 0, "no restore")
        time.sleep(2)
    write_keys(cluster, "discarded")
    # The slots then have two voters, so one log of the active epoch completes their seals.
    cluster.stop_nodes(0, signal_number=signal.SIGTERM)
    has_two_voters = wait_until(lambda: cluster.get_slot_counts().keys() == {"degraded"}, 20)
    require_condition(has_two_voters, "node 0 kept its votes")
    stop_cluster(cluster)
    discarded_directory = (cluster.directory / "node2").rename(cluster.directory / "discarded")

    copy_directories(copy_directory, cluster.directory)
    start_cluster(cluster)
    write_keys(cluster, "acknowledged")
    cluster.stop_nodes(2, signal_number=signal.SIGTERM)
    cluster.erase_node(2)
    discarded_directory.rename(cluster.directory / "node2")
    cluster.start_node(2)
    time.sleep(4)
    log_message("problems:", cluster.get_status(0).get("problems"))
    cluster.run_command("restore-metadata", seed=0)
    for _ in range(3):
        time.sleep(2)
        start_exited_nodes(cluster)
    if not wait_until(lambda: "unavailable" not in cluster.get_slot_counts(), 8):
        log_message("restarting all nodes:", cluster.describe_status())
        stop_cluster(cluster)
        start_cluster(cluster)
    values = [execute_resp(cluster.get_address(0), "GET", key) for key in KEYS]
    require_condition(all(isinstance(value, bytes) for value in values), f"GET: {set(values)}")
    lost_count = sum(value != b"acknowledged" for value in values)
    return lost_count == 0, f"{lost_count} of {len(KEYS)} keys lost their value: {set(values)}"


run_scenario(check_values)
