"""Nodes whose clocks stop during a pause, as a virtual machine's can, without a failover."""

import struct
import time

import pytest
import redis

from harness.programs import wait_until
from harness.wire import SLOT_COUNT
from test_wall_clock import execute_until_accepted

PAUSE_SECONDS = 3
TIME_TO_LIVE_SECONDS = 3600
# Preloaded, it sets all clocks back by the seconds in a file.
CLOCK_LIBRARY_SOURCE = b"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile long* pause_seconds;

__attribute__((constructor)) static void MapPauseFile(void) {
  const int file = open(getenv("PAUSE_FILE"), O_RDONLY);
  pause_seconds = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, file, 0);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!pause_seconds) return syscall(SYS_clock_gettime, clock, time);
  long seconds;
  int result;
  do {  // The pause can interrupt this function.
    seconds = *pause_seconds;
    result = syscall(SYS_clock_gettime, clock, time);
  } while (seconds != *pause_seconds);
  if (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) time->tv_sec -= seconds;
  return result;
}
"""


def restart_with_stoppable_clocks(cluster, nodes, directory):
    """Returns the path of the file that holds the seconds for which their clocks have stopped."""
    library_path, pause_path = directory / "clock.so", directory / "pause"
    pause_path.write_bytes(struct.pack("l", 0))
    cluster.programs.run_command(
        "cc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-", stdin=CLOCK_LIBRARY_SOURCE
    )
    for node in nodes:
        cluster.kill_processes(node)
        cluster.run_local(
            "start", environment={"LD_PRELOAD": str(library_path), "PAUSE_FILE": str(pause_path)}
        )
        cluster.wait_until_settled()
    return pause_path


def suspend_with_clocks(processes, pause_path):
    for process in processes:
        process.suspend()
    time.sleep(PAUSE_SECONDS)
    with pause_path.open("r+b") as pause_file:
        pause_file.write(struct.pack("l", PAUSE_SECONDS))


def read_acceptance(connection):
    """Returns whether the next reply accepts its write, instead of refusing it as retryable."""
    try:
        return connection.read_response() == b"OK"
    except redis.ResponseError as error:
        assert str(error).startswith("TRYAGAIN")
        return False


@pytest.mark.parametrize("is_sent_during_pause", [False, True])
def test_write_after_a_pause_gets_no_early_expiry_time(cluster, tmp_path, is_sent_during_pause):
    cluster.create(cores=1, server_option="read-mode=client_clock")
    pause_path = restart_with_stoppable_clocks(cluster, [0], tmp_path)
    key = cluster.list_keys_of_leader(0, 1)[0]
    cluster.kill_processes(2)
    wait_until(lambda: cluster.get_cluster_status()["slots"]["degraded"] == SLOT_COUNT)

    client = cluster.connect_to_node(0)
    connection = client.connection_pool.get_connection("SET")
    [node] = cluster.get_processes(0)
    suspend_with_clocks([node], pause_path)
    if not is_sent_during_pause:
        node.resume()
        wait_until(lambda: client.info()["has_wrong_clock"] == 1)
    send_time = time.time()
    connection.send_command("SET", key, "value", "EX", TIME_TO_LIVE_SECONDS)
    node.resume()
    if not read_acceptance(connection):
        assert execute_until_accepted(cluster.connect_to_cluster(), "GET", key) is None
    else:
        expiry_time = execute_until_accepted(cluster.connect_to_cluster(), "EXPIRETIME", key)
        assert expiry_time > send_time + TIME_TO_LIVE_SECONDS - 1.5  # It is rounded.


def test_nodes_that_pause_together_do_not_confirm_each_others_clocks(cluster, tmp_path):
    cluster.create(nodes=5, cores=1, server_option="read-mode=client_clock")
    pause_path = restart_with_stoppable_clocks(cluster, [0, 1], tmp_path)
    keys = cluster.list_keys_of_leader(0, 100)
    connection = cluster.connect_to_node(0).connection_pool.get_connection("SET")
    # Without etcd, the nodes are not marked down.
    [etcd] = cluster.get_processes(5)
    etcd.suspend()
    processes = cluster.get_processes(1, 0)
    suspend_with_clocks(processes, pause_path)
    send_time = time.time()
    for key in keys:
        connection.send_command("SET", key, "value", "EX", TIME_TO_LIVE_SECONDS)
    for process in processes:
        process.resume()
    accepted_keys = [key for key in keys if read_acceptance(connection)]
    etcd.resume()
    assert accepted_keys
    client = cluster.connect_to_cluster()
    for key in accepted_keys:
        expiry_time = execute_until_accepted(client, "EXPIRETIME", key)
        assert expiry_time > send_time + TIME_TO_LIVE_SECONDS - 1.5


@pytest.mark.parametrize("command", ["GET", "PERSIST"])
def test_key_that_expires_during_a_pause_is_not_live_afterwards(cluster, tmp_path, command):
    cluster.create(cores=1, server_option="read-mode=client_clock")
    pause_path = restart_with_stoppable_clocks(cluster, [0], tmp_path)
    key = cluster.list_keys_of_leader(0, 1)[0]
    cluster.kill_processes(2)
    wait_until(lambda: cluster.get_cluster_status()["slots"]["degraded"] == SLOT_COUNT)
    connection = cluster.connect_to_node(0).connection_pool.get_connection("SET")
    processes = cluster.get_processes(0)
    execute_until_accepted(cluster.connect_to_cluster(), "SET", key, "value", "EX", 1)
    suspend_with_clocks(processes, pause_path)
    connection.send_command(command, key)
    processes[0].resume()
    try:
        assert not connection.read_response()
    except redis.ResponseError as error:
        assert str(error).startswith("TRYAGAIN")
