"""A native client and a node whose clocks stop together, as those of two guests of one host do."""

import pathlib
import struct
import sys
import time

import psutil
import pytest
import redis

from harness.wire import fetch_replicas
from network import run_nft
from test_paused_clock import (
    CLOCK_LIBRARY_SOURCE,
    restart_with_stoppable_clocks,
    suspend_all_threads,
)
from test_time_to_live import set_clocks


class StoppedClocks:
    """Suspends `processes`, whose clocks read `pause_path`."""

    def __init__(self, processes, pause_path):
        self._processes, self._pause_path = processes, pause_path
        suspend_all_threads(processes)
        self._start_time = time.monotonic()

    def resume_beside(self, suspended_processes):
        """Those would tell the resumed nodes of the new map within a millisecond."""
        for process in suspended_processes:
            process.suspend()
        pause_seconds = int(time.monotonic() - self._start_time) + 1
        time.sleep(self._start_time + pause_seconds - time.monotonic())
        set_clocks(self._pause_path, pause_seconds)
        for process in self._processes:
            process.resume()


def start_client(cluster, pause_path, environment, *arguments):
    library_path = pause_path.with_name("client_clock.so")
    cluster.programs.run_command(
        "cc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-",
        stdin=CLOCK_LIBRARY_SOURCE.replace(b"CLOCK_BOOTTIME", b"CLOCK_MONOTONIC"))
    return cluster.programs.start_process(
        sys.executable, pathlib.Path(__file__).with_name("paused_client.py"),
        cluster.get_address(0), *arguments,
        environment=environment | {"LD_PRELOAD": str(library_path), "PAUSE_FILE": str(pause_path)})


@pytest.mark.parametrize("follower_reads, operation", [
    ("auto", "get"), ("auto", "get_many"), ("off", "get_with_expiry"), ("auto", "scan"),
    ("auto", "condition"), ("all_slots", "get")])
def test_client_that_pauses_with_the_leader_reads_no_stale_value(
        cluster, tmp_path, python_environment, follower_reads, operation):
    cluster.create(cores=1, server_option="read-mode=client_clock")  # The default in a guest.
    pause_path = restart_with_stoppable_clocks(cluster, [0], tmp_path)
    keys = [cluster.list_keys_of_leader(node, 1)[0].decode() for node in range(3)]
    cluster.run_cli("put", keys[0], "old")
    [leader] = cluster.get_processes(0)
    # Nodes 1 and 2, and etcd.
    other_processes = cluster.get_processes(1, 2, 3)
    cluster.seed = cluster.get_address(1)
    client = start_client(cluster, pause_path, python_environment, follower_reads, operation, *keys)
    assert client.stdout.readline() == b"idle\n"

    client_process = psutil.Process(client.pid)
    client_process.suspend()
    leader.suspend()
    pause_start_time = time.monotonic()
    cluster.run_cli("put", keys[0], "new", "--timeout", 30)
    pause_seconds = int(time.monotonic() - pause_start_time) + 2
    time.sleep(pause_start_time + pause_seconds - time.monotonic())
    with pause_path.open("r+b") as pause_file:
        pause_file.write(struct.pack("l", pause_seconds))
    # The old leader would learn of its successor within a millisecond, and so hide a stale read.
    for process in other_processes:
        process.suspend()
    leader.resume()
    client.stdin.write(b"\n")
    client.stdin.flush()
    client_process.resume()
    assert client.stdout.readline() == b"reading\n"
    time.sleep(0.03)
    for process in other_processes:
        process.resume()
    assert client.stdout.readline() == b"b'new'\n"


def list_replicas(cluster, key):
    with cluster.open_socket() as connection:
        return fetch_replicas(connection)[redis.crc.key_slot(key)]


def test_client_that_pauses_with_both_followers_reads_no_stale_value(
        cluster, tmp_path, python_environment):
    cluster.create(nodes=5, cores=1, server_option="read-mode=client_clock")
    cluster.wait_until_settled()
    [key] = cluster.list_keys_of_leader(0, 1)
    _, *followers = list_replicas(cluster, key)
    pause_path = restart_with_stoppable_clocks(cluster, followers, tmp_path)
    cluster.run_cli("put", key.decode(), "old")
    follower_processes = cluster.get_processes(*followers)
    other_processes = cluster.get_processes(*set(range(6)) - set(followers))
    client = start_client(cluster, pause_path, python_environment, "all_slots", "get", key.decode())
    assert client.stdout.readline() == b"idle\n"

    clocks = StoppedClocks([*follower_processes, psutil.Process(client.pid)], pause_path)
    # If this put succeeded, the followers could still answer the client with the old value.
    put = cluster.programs.start_process("slotkv", "put", key.decode(), "new", "--timeout", 12,
                                         "--seed", cluster.seed)
    put.communicate()
    client.stdin.write(b"\n")
    client.stdin.flush()
    clocks.resume_beside(other_processes)
    assert client.stdout.readline() == b"reading\n"
    time.sleep(0.2)
    for process in other_processes:
        process.resume()
    assert client.stdout.readline() in (b"b'old'\n", b"b'new'\n")
    assert put.returncode != 0
    cluster.run_cli("put", key.decode(), "newer", "--timeout", 60)


def test_client_that_pauses_with_the_leader_and_a_former_follower_reads_no_stale_value(
        partitionable_experiment, tmp_path, python_environment):
    cluster = partitionable_experiment.cluster
    cluster.create(nodes=5, cores=1, server_option="read-mode=client_clock")
    cluster.wait_until_settled()
    [key] = cluster.list_keys_of_leader(0, 1)
    paused_nodes = list_replicas(cluster, key)[:2]
    pause_path = restart_with_stoppable_clocks(cluster, paused_nodes, tmp_path)
    cluster.run_cli("put", key.decode(), "old")
    client = start_client(cluster, pause_path, python_environment, "off", "get_after_polling",
                          key.decode())
    assert client.stdout.readline() == b"idle\n"
    cluster.run_cli("cluster", "drain", "--node", paused_nodes[1])
    cluster.wait_until_settled()
    other_indexes = sorted(set(range(6)) - set(paused_nodes))
    other_processes = cluster.get_processes(*other_indexes)
    cluster.seed = cluster.get_address(other_indexes[0])

    processes = cluster.get_processes(*paused_nodes)
    clocks = StoppedClocks([*processes, psutil.Process(client.pid)], pause_path)
    # The kernel of a paused machine queues no heartbeat, which would show the pause at once.
    ports = {connection.laddr.port for process in processes for connection in process.connections()}
    ports -= {cluster.base_port + node for node in paused_nodes}
    run_nft([f"add rule ip faults input tcp dport {port} drop" for port in ports])
    cluster.run_cli("put", key.decode(), "new", "--timeout", 60)
    client.stdin.write(b"\n")
    client.stdin.flush()
    clocks.resume_beside(other_processes)
    time.sleep(0.3)
    partitionable_experiment.firewall.heal_partitions()
    for process in other_processes:
        process.resume()
    assert client.stdout.readline() == b"reading\n"
    assert client.stdout.readline() == b"b'new'\n"
