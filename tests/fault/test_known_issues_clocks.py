"""Open bugs of stopped and wrong clocks. See journal/bugs/clocks/limits-of-clocks.md."""

import time

import redis

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import wait_until
from test_joint_pause import StoppedClocks
from test_paused_clock import (
    PAUSE_SECONDS,
    read_acceptance,
    restart_with_stoppable_clocks,
    suspend_all_threads,
    suspend_with_clocks,
)
from test_time_to_live import HOUR_SECONDS, NODES, set_clocks
from test_wall_clock import execute_until_accepted

# Preloaded, it gives a node a new boot ID, as a reboot of its machine does.
BOOT_LIBRARY_SOURCE = b"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>

FILE* fopen64(const char* path, const char* mode) {
  FILE* (*open_file)(const char*, const char*) = dlsym(RTLD_NEXT, "fopen64");
  if (strstr(path, "/boot_id") && strcmp(program_invocation_short_name, "slotkv-server") == 0) {
    path = "/proc/sys/kernel/random/uuid";
  }
  return open_file(path, mode);
}
"""


def put_expiring_key(cluster, key):
    """Returns the earliest and the latest time at which `key` should expire."""
    min_expiry_time = time.monotonic() + HOUR_SECONDS
    execute_until_accepted(cluster.connect_to_cluster(), "SET", key, "value", "EX", HOUR_SECONDS)
    return min_expiry_time, time.monotonic() + HOUR_SECONDS


def measure_expiry_delay(cluster, key, min_expiry_time, max_expiry_time):
    """Returns a lower bound, in seconds, on how long `key` will outlive `max_expiry_time`."""
    client = cluster.connect_to_cluster()
    execute_until_accepted(client, "PTTL", key)  # The next call does not await the slot.
    start_time = time.monotonic()
    remaining_ms = execute_until_accepted(client, "PTTL", key)
    assert remaining_ms + 2 >= (min_expiry_time - time.monotonic()) * 1000
    return start_time + remaining_ms / 1000 - max_expiry_time


@mark_known_bug("the wrong wall clocks outvote the right one")
def test_unix_expiry_time_survives_two_wrong_wall_clocks(cluster, tmp_path):
    cluster.create(cores=1)
    set_clocks(restart_with_stoppable_clocks(cluster, [0, 1], tmp_path),
               step_seconds=2 * HOUR_SECONDS)
    wait_until(lambda: cluster.connect_to_node(2).info()["has_wrong_clock"] == 1)
    client = cluster.connect_to_cluster()
    [key] = cluster.list_keys_of_leader(2, 1)
    execute_until_accepted(client, "SET", key, "value", "EXAT", int(time.time()) + HOUR_SECONDS)
    value = execute_until_accepted(client, "GET", key)
    with expect_known_bug():
        assert value == b"value"


@mark_known_bug("no replica has a clock that counted the pause")
def test_time_to_live_counts_a_pause_of_all_replicas(cluster, tmp_path):
    cluster.create(cores=1)
    pause_path = restart_with_stoppable_clocks(cluster, NODES, tmp_path)
    client = cluster.connect_to_cluster()
    start_time = time.monotonic()
    execute_until_accepted(client, "SET", "key", "value", "EX", HOUR_SECONDS)
    put_seconds = time.monotonic() - start_time
    processes = cluster.get_processes(*NODES)
    suspend_with_clocks(processes, pause_path)
    for process in processes:
        process.resume()
    elapsed_seconds = time.monotonic() - start_time - put_seconds
    remaining_seconds = execute_until_accepted(client, "PTTL", "key") / 1000
    with expect_known_bug():
        assert remaining_seconds <= HOUR_SECONDS - elapsed_seconds + PAUSE_SECONDS / 3


@mark_known_bug("only the wall clocks have counted the downtime", strict=False)
def test_time_to_live_counts_a_reboot_of_all_replicas(cluster, tmp_path):
    cluster.create(cores=1)
    library_path = tmp_path / "boot.so"
    cluster.programs.run_command(
        "cc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-", stdin=BOOT_LIBRARY_SOURCE)
    put_time = time.monotonic()  # The last checkpoint may be that of the put.
    expiry_times = put_expiring_key(cluster, "key")
    cluster.kill_processes(*NODES)
    time.sleep(PAUSE_SECONDS)
    cluster.run_local("start", environment={"LD_PRELOAD": str(library_path)})
    downtime_seconds = time.monotonic() - put_time
    delay_seconds = measure_expiry_delay(cluster, "key", *expiry_times)
    assert delay_seconds <= downtime_seconds + 1
    with expect_known_bug():
        assert delay_seconds < 1


@mark_known_bug("the other paused voter confirms the leader's clock", strict=False)
def test_write_during_a_pause_of_two_replicas_delays_no_other_key(cluster, tmp_path):
    cluster.create(cores=1, server_option="read-mode=client_clock")
    pause_path = restart_with_stoppable_clocks(cluster, [0, 1], tmp_path)
    [key] = cluster.list_keys_of_leader(0, 1)
    expiry_times = put_expiring_key(cluster, key)
    connection = cluster.connect_to_node(0).connection_pool.get_connection("SET")
    *processes, third_node = cluster.get_processes(*NODES)
    suspend_with_clocks(processes, pause_path, 2 * PAUSE_SECONDS)
    connection.send_command("SET", b"{%s}later" % key, "value", "EX", HOUR_SECONDS)
    suspend_all_threads([third_node])
    for process in processes:
        process.resume()
    connection.can_read(timeout=0.2)
    third_node.resume()
    read_acceptance(connection)
    time.sleep(1)  # The third node's heartbeats show the pause.
    delay_seconds = measure_expiry_delay(cluster, key, *expiry_times)
    assert delay_seconds <= 2 * PAUSE_SECONDS + 1
    with expect_known_bug():
        assert delay_seconds < 1


@mark_known_bug("a lease rests on the node's own clock", strict=False)
def test_paused_leader_returns_no_stale_value_in_lease_mode(cluster, tmp_path):
    cluster.create(cores=1, server_option="read-mode=lease")
    pause_path = restart_with_stoppable_clocks(cluster, [0], tmp_path)
    [key] = cluster.list_keys_of_leader(0, 1)
    cluster.run_cli("put", key.decode(), "old")
    connection = cluster.connect_to_node(0).connection_pool.get_connection("GET")
    leader, *other_processes = cluster.get_processes(0, 1, 2, 3)
    cluster.seed = cluster.get_address(1)
    clocks = StoppedClocks([leader], pause_path)
    cluster.run_cli("put", key.decode(), "new", "--timeout", 60)
    connection.send_command("GET", key)
    clocks.resume_beside(other_processes)
    connection.can_read(timeout=0.2)
    for process in other_processes:
        process.resume()
    try:
        value = connection.read_response()
    except redis.ResponseError:
        return
    with expect_known_bug():
        assert value == b"new"
