"""Open bugs of pauses that stop a node's clocks."""

import time

import pytest

from test_paused_clock import (
    TIME_TO_LIVE_SECONDS,
    read_acceptance,
    restart_with_stoppable_clocks,
    suspend_with_clocks,
)
from test_wall_clock import execute_until_accepted


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="no replica has a clock that counted the pause")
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
