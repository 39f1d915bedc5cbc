"""Nodes whose clocks stop during a pause, as a virtual machine's can, without a failover."""

import socket
import struct
import time

import psutil
import pytest
import redis

from harness.programs import wait_until
from harness.wire import SLOT_COUNT
from test_wall_clock import execute_until_accepted

PAUSE_SECONDS = 3
TIME_TO_LIVE_SECONDS = 3600
# Preloaded, it sets all clocks back by the first number of seconds in a file, and advances the wall
# clock by the second.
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
  if (clock == CLOCK_REALTIME) time->tv_sec += pause_seconds[1];
  return result;
}
"""


def restart_with_stoppable_clocks(cluster, nodes, directory):
    """Returns the path of the file that holds the seconds for which their clocks have stopped."""
    library_path, pause_path = directory / "clock.so", directory / "pause"
    pause_path.write_bytes(struct.pack("ll", 0, 0))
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


def is_thread_stopped(thread_id):
    try:
        return psutil.Process(thread_id).status() == psutil.STATUS_STOPPED
    except psutil.NoSuchProcess:
        return True


def suspend_all_threads(processes):
    """A thread that still ran during the measured pause would see its clocks go backwards."""
    for process in processes:
        process.suspend()
    wait_until(lambda: all(is_thread_stopped(thread.id)
                           for process in processes for thread in process.threads()))


def suspend_with_clocks(processes, pause_path, pause_seconds=PAUSE_SECONDS):
    suspend_all_threads(processes)
    time.sleep(pause_seconds)
    with pause_path.open("r+b") as pause_file:
        pause_file.write(struct.pack("l", pause_seconds))


def read_unless_refused(connection):
    """Returns the next reply, or None if it refuses its command as retryable."""
    try:
        return connection.read_response()
    except redis.ResponseError as error:
        assert str(error).startswith("UNAVAILABLE")
        return None


def read_acceptance(connection):
    """Returns whether the next reply accepts its write."""
    return read_unless_refused(connection) == b"OK"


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


@pytest.mark.parametrize("rack_count", [1, 5])
def test_nodes_that_pause_together_do_not_confirm_each_others_clocks(cluster, tmp_path, rack_count):
    cluster.create(nodes=5, racks=rack_count, cores=1, server_option="read-mode=client_clock")
    pause_path = restart_with_stoppable_clocks(cluster, [0, 1], tmp_path)
    *keys, last_key = cluster.list_keys_of_leader(0, 101)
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
    client = cluster.connect_to_cluster()
    # Each queued write may be refused, but not every later one.
    execute_until_accepted(client, "SET", last_key, "value", "EX", TIME_TO_LIVE_SECONDS)
    for key in [*accepted_keys, last_key]:
        expiry_time = execute_until_accepted(client, "EXPIRETIME", key)
        assert expiry_time > send_time + TIME_TO_LIVE_SECONDS - 1.5


def pause_leader_of_key(cluster, directory, time_to_live_seconds):
    """Writes a key and suspends its leader, node 0, which cannot fail over beside a dead node.

    Returns the key, the leader's process, and a connection to it.
    """
    cluster.create(cores=1, server_option="read-mode=client_clock")
    pause_path = restart_with_stoppable_clocks(cluster, [0], directory)
    key = cluster.list_keys_of_leader(0, 1)[0]
    cluster.kill_processes(2)
    wait_until(lambda: cluster.get_cluster_status()["slots"]["degraded"] == SLOT_COUNT)
    connection = cluster.connect_to_node(0).connection_pool.get_connection("SET")
    [leader] = cluster.get_processes(0)
    execute_until_accepted(cluster.connect_to_cluster(), "SET", key, "value", "EX",
                           time_to_live_seconds)
    suspend_with_clocks([leader], pause_path)
    return key, leader, connection


@pytest.mark.parametrize("command", ["GET", "PERSIST", "SCAN"])
def test_key_that_expires_during_a_pause_is_not_live_afterwards(cluster, tmp_path, command):
    key, leader, connection = pause_leader_of_key(cluster, tmp_path, 1)
    connection.send_command(command, *([0, "COUNT", SLOT_COUNT] if command == "SCAN" else [key]))
    leader.resume()
    reply = read_unless_refused(connection)
    assert not (reply[1] if reply and command == "SCAN" else reply)
    # The third clock ends the dispute.
    cluster.run_local("start")
    assert execute_until_accepted(cluster.connect_to_cluster(), "GET", key) is None


def test_time_to_live_counts_a_pause_of_the_leader(cluster, tmp_path):
    max_seconds = TIME_TO_LIVE_SECONDS - PAUSE_SECONDS + 1
    key, leader, connection = pause_leader_of_key(cluster, tmp_path, TIME_TO_LIVE_SECONDS)
    connection.send_command("TTL", key)
    leader.resume()
    seconds = read_unless_refused(connection)
    assert seconds is None or 0 < seconds <= max_seconds
    cluster.run_local("start")
    assert 0 < execute_until_accepted(cluster.connect_to_cluster(), "TTL", key) <= max_seconds


def test_write_that_is_probed_before_its_node_detects_a_pause_succeeds(cluster, tmp_path):
    """The restart precedes the pause so closely that the write may have been resent in between."""
    cluster.create(cores=1, server_option="read-mode=client_clock")
    pause_path = restart_with_stoppable_clocks(cluster, [0], tmp_path)
    [key] = cluster.list_keys_of_leader(0, 1)
    leader, *peers, etcd = cluster.get_processes(0, 1, 2, 3)
    etcd.suspend()  # Prevents a failover.
    with cluster.open_socket() as connection:
        suspend_with_clocks([leader], pause_path, pause_seconds=10)
        connection.sendall(b"SET %s value\r\n" % key)
        # The node then detects the pause before the probe is acknowledged.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
        leader.resume()
        reply = connection.makefile("rb").readline()
    etcd.resume()
    assert reply == b"+OK\r\n"


def test_resumed_node_names_the_same_nodes_to_a_cluster_client(cluster, tmp_path):
    cluster.create(cores=1)
    pause_path = restart_with_stoppable_clocks(cluster, [0], tmp_path)
    leader, etcd = cluster.get_processes(0, 3)
    etcd.suspend()  # Prevents a failover.
    client = cluster.connect_to_node(0)
    shard = client.execute_command("CLUSTER", "SLOTS")
    suspend_with_clocks([leader], pause_path)
    leader.resume()
    later_shard = client.execute_command("CLUSTER", "SLOTS")
    etcd.resume()
    assert later_shard == shard
