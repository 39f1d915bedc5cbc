"""A native client and a node whose clocks stop together, as those of two guests of one host do."""

import pathlib
import struct
import sys
import time

import psutil
import pytest

from test_paused_clock import CLOCK_LIBRARY_SOURCE, restart_with_stoppable_clocks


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
