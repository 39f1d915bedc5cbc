"""Open bugs of pauses that stop a node's clocks."""

import time

import pytest
import redis

from harness.programs import wait_until
from harness.wire import SLOT_COUNT
from test_paused_clock import (
    PAUSE_SECONDS,
    TIME_TO_LIVE_SECONDS,
    read_acceptance,
    restart_with_stoppable_clocks,
    suspend_with_clocks,
)
from test_wall_clock import execute_until_accepted


@pytest.mark.xfail(strict=False, reason="no replica has a clock that counted the pause")
def test_write_gets_no_early_expiry_time_if_all_replicas_pause(cluster, tmp_path):
    cluster.create(cores=1, server_option="read-mode=client_clock")
    pause_path = restart_with_stoppable_clocks(cluster, [0, 1, 2], tmp_path)
    key = cluster.list_keys_of_leader(0, 1)[0]
    connection = cluster.connect_to_node(0).connection_pool.get_connection("SET")
    processes = cluster.get_processes(0, 1, 2)
    suspend_with_clocks(processes, pause_path)
    send_time = time.time()
    connection.send_command("SET", key, "value", "EX", TIME_TO_LIVE_SECONDS)
    for process in processes:
        process.resume()
    if read_acceptance(connection):
        expiry_time = execute_until_accepted(cluster.connect_to_cluster(), "EXPIRETIME", key)
        assert expiry_time > send_time + TIME_TO_LIVE_SECONDS - 1.5  # It is rounded.


@pytest.mark.xfail(strict=False, reason="TTL subtracts the time of a clock that is behind")
def test_time_to_live_counts_a_pause_of_the_leader(cluster, tmp_path):
    cluster.create(cores=1, server_option="read-mode=client_clock")
    pause_path = restart_with_stoppable_clocks(cluster, [0], tmp_path)
    key = cluster.list_keys_of_leader(0, 1)[0]
    cluster.kill_processes(2)
    wait_until(lambda: cluster.get_cluster_status()["slots"]["degraded"] == SLOT_COUNT)
    connection = cluster.connect_to_node(0).connection_pool.get_connection("TTL")
    [node] = cluster.get_processes(0)
    execute_until_accepted(cluster.connect_to_cluster(), "SET", key, "value", "EX",
                           TIME_TO_LIVE_SECONDS)
    suspend_with_clocks([node], pause_path)
    connection.send_command("TTL", key)
    node.resume()
    try:
        assert connection.read_response() <= TIME_TO_LIVE_SECONDS - PAUSE_SECONDS + 1
    except redis.ResponseError as error:
        assert str(error).startswith("TRYAGAIN")
