"""One full node refuses no put, and every view names a node that is suspended or refuses puts."""

import re
import subprocess

import pytest
import redis

from harness.bench import Bench
from harness.monitoring import fetch_metrics, fetch_path, get_metrics_address
from harness.prerequisites import report_missing_prerequisite
from harness.programs import KIB, REPOSITORY, wait_until


@pytest.fixture
def small_file_system(cluster):
    """Starts a cluster whose node 2 has a file system of 32 MiB, and yields its mount point."""
    cluster.create(cores=1, disk="256MiB", server_option="spin-interval=0")
    directory = cluster.get_data_directory(2)
    cluster.kill_processes(2)
    result = subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", directory],
                            capture_output=True, text=True)
    if result.returncode != 0:
        report_missing_prerequisite(f"cannot mount a tmpfs: {result.stderr}")
    try:
        cluster.run_local("start")
        cluster.wait_until_settled()
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def check_views(cluster, node, cause, expected_text):
    address = get_metrics_address(cluster, node)
    wait_until(lambda: fetch_metrics(address)[f'slotkv_impaired{{cause="{cause}"}}'] == 1)
    status, text = fetch_path(address, "/health")
    assert status == 503 and expected_text in text
    assert fetch_path(address, "/live")[0] == 200
    wait_until(lambda: not cluster.get_cluster_status()["healthy"])
    assert expected_text in cluster.run_cli("cluster", "status").stdout.decode()
    assert expected_text in cluster.run_cli("top", "--interval=0.1").stdout.decode()


def test_node_with_a_full_file_system_is_suspended_until_it_has_room(cluster, small_file_system):
    bench = Bench(cluster, "ranking_memory", key_count=3000, value_min_bytes=16 * KIB,
                  value_max_bytes=16 * KIB)
    assert bench.run_command("load", "--allow-errors")["updates"]["errors"] == {}
    check_views(cluster, 2, "file_system_full", "node 2 is suspended: its file system is full")

    subprocess.run(["mount", "-o", "remount,size=300m", small_file_system], check=True)
    wait_until(lambda: cluster.get_cluster_status()["healthy"])
    cluster.kill_processes(1)
    assert bench.run_command("verify")["lookups"]["not_found_count"] == 0


def test_node_with_a_full_index_is_suspended_and_fails_no_put(cluster):
    cluster.create(cores=1, memory="256MiB", disk="1GiB", server_option="spin-interval=0")
    cluster.kill_processes(2)
    cluster.run_local("start", "--memory", "64MiB")
    cluster.wait_until_settled()
    bench = Bench(cluster, "ranking_memory", key_count=2_000_000, value_min_bytes=24,
                  value_max_bytes=24)
    assert bench.run_command("load", "--allow-errors")["updates"]["errors"] == {}
    check_views(cluster, 2, "index_full", "node 2 is suspended: its index is full")

    # The runbook's restart with more memory must not wait for this node, but for the other two.
    runbook = (REPOSITORY / "docs/operations.md").read_text()
    condition = re.search(r"^until (.*/restartable.*); do ", runbook, re.M)[1]
    for node, expected_status in (2, 0), (0, 1):
        command = condition.replace("$ADDRESS:9700", get_metrics_address(cluster, node))
        cluster.programs.run_command("sh", "-c", command, expected_status=expected_status,
                                     environment={"no_proxy": "*"})


def test_full_cluster_is_not_healthy(cluster):
    cluster.create(cores=1, disk="64MiB", server_option="spin-interval=0")
    cluster.wait_until_settled()
    client = cluster.connect_to_node(0)
    with pytest.raises(redis.ResponseError, match="DISKFULL"):
        for key in cluster.list_keys_of_leader(0, 1000):
            client.set(key, bytes(128 * KIB))
    assert not cluster.get_cluster_status()["healthy"]
    check_views(cluster, 0, "disk_full", "node 0 refuses puts: its disk limit is reached")
    assert b"refuses puts" in cluster.run_cli("cluster", "wait-healthy").stdout


def test_node_without_a_quorum_is_not_healthy(cluster):
    cluster.create(cores=1, server_option="spin-interval=0")
    cluster.kill_processes(1, 2)
    address = get_metrics_address(cluster, 0)
    wait_until(lambda: "node 0 reaches no quorum of slots 0-" in fetch_path(address, "/health")[1])
    text = cluster.run_cli("cluster", "status").stdout.decode()
    assert "node 1 is " in text and "the first unavailable slots are 0-" in text
