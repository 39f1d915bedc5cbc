"""Acknowledged writes survive crashes and restarts, and need two replicas."""

import shutil
import signal
import socket

import pytest

from harness.bench import Bench, read_report
from harness.programs import wait_until
from harness.wire import encode_command

NODES = (0, 1, 2)
ETCD = 3


def write_rows(cluster, prefix):
    """Puts 300 keys and deletes a third of them. Returns the expected value of each."""
    client = cluster.connect_to_cluster()
    rows = {f"{prefix}-{index}": f"value-{index}".encode() * index for index in range(300)}
    for key, value in rows.items():
        assert client.set(key, value)
    for key in list(rows)[::3]:
        assert client.delete(key) == 1
        rows[key] = None
    return rows


def check_rows(cluster, expected_rows):
    client = cluster.connect_to_cluster()
    assert {key: client.get(key) for key in expected_rows} == expected_rows


def wait_for_writes(cluster, write_count):
    """Waits until node 0 has received `write_count` more writes."""
    client = cluster.connect_to_node()
    final_count = client.info()["total_writes"] + write_count
    wait_until(lambda: client.info()["total_writes"] >= final_count)


@pytest.mark.parametrize(
    "killed_processes",
    [pytest.param(NODES, id="nodes", marks=pytest.mark.smoke),
     pytest.param((*NODES, ETCD), id="nodes_and_etcd")],
)
def test_acknowledged_writes_survive_sigkill_of_all_nodes_under_load(cluster, killed_processes):
    cluster.create()
    bench = Bench(cluster, "contended")
    bench.run_command("load")
    for _ in range(3):
        cluster.wait_until_settled()
        load = bench.start_command(
            "run", "--allow-errors", duration_seconds=3600, timeout_seconds=2, zipf_exponent=0.5
        )
        wait_for_writes(cluster, 5000)
        cluster.kill_processes(*killed_processes)
        # The load ends before the restart, so no later write can hide a lost one.
        load.send_signal(signal.SIGINT)
        assert read_report(load)["updates"]["count"] > 0

        cluster.run_local("start")
        lookups = bench.run_command("verify")["lookups"]
        assert 0 < lookups["not_found_count"] < lookups["count"]


@pytest.mark.smoke
def test_graceful_restart_keeps_puts_and_deletes(cluster):
    cluster.create()
    rows = write_rows(cluster, "row")
    cluster.run_local("stop")
    cluster.run_local("start")
    check_rows(cluster, rows)


def test_restart_with_another_core_count_keeps_data(cluster):
    cluster.create(cores=2)
    rows = {}
    for core_count in (1, 3):
        rows |= write_rows(cluster, f"before-{core_count}")
        cluster.run_local("stop")
        cluster.run_local("start", "--cores", core_count)
        assert cluster.connect_to_node().info()["core_count"] == core_count
        check_rows(cluster, rows)


def test_writes_continue_with_one_node_killed(cluster):
    cluster.create()
    cluster.wait_until_settled()
    keys_by_node = [cluster.list_keys_of_leader(node, 20) for node in NODES]
    cluster.kill_processes(2)
    # The slots of the surviving leaders come first; those of node 2 need a failover.
    keys = [key.decode() for node_keys in keys_by_node for key in node_keys]
    for key in keys:
        cluster.run_cli("put", key, f"value of {key}", "--timeout", 120)

    cluster.run_local("start")
    check_rows(cluster, {key: f"value of {key}".encode() for key in keys})


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_no_write_is_acknowledged_with_two_nodes_stopped(cluster, stop_signal):
    cluster.create()
    cluster.wait_until_settled()
    rows = write_rows(cluster, "row")
    keys = [cluster.list_keys_of_leader(node, 1)[0] for node in NODES]
    processes = cluster.get_processes(1, 2)
    if stop_signal == signal.SIGKILL:
        cluster.kill_processes(1, 2)
    else:
        for process in processes:
            process.suspend()
        wait_until(lambda: all(process.status() == "stopped" for process in processes))

    # The first write arrives while node 0 still holds a lease; the last ones, long after.
    for key in keys + keys[:1]:
        with cluster.open_socket(0) as connection:
            connection.sendall(encode_command(b"SET", key, b"unacknowledged"))
            cluster.run_cli("put", key.decode(), "unacknowledged", "--timeout", 2,
                            expected_status=1)
            connection.setblocking(False)
            try:
                assert connection.recv(1, socket.MSG_PEEK) != b"+"
            except BlockingIOError:
                pass  # The request is still held.

    if stop_signal == signal.SIGSTOP:
        for process in processes:
            process.resume()
    cluster.run_local("start")
    cluster.run_cli("put", "after", "recovery", "--timeout", 120)
    cluster.wait_until_settled()
    check_rows(cluster, rows | {"after": b"recovery"})


def test_node_with_empty_data_directory_is_refilled(cluster):
    cluster.create()
    rows = write_rows(cluster, "row")
    for node in NODES:
        cluster.kill_processes(node)
        shutil.rmtree(cluster.get_data_directory(node))
        cluster.run_local("start-node", "--node", node)
        cluster.programs.run_command(
            "slotkv", "cluster", "wait-healthy", "--seed", cluster.get_address(node)
        )
    cluster.wait_until_settled()
    check_rows(cluster, rows)
