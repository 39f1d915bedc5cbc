"""Open bugs of stopped and wrong clocks. See journal/bugs/clocks/limits-of-clocks.md."""

import time

import redis

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import wait_until
from test_joint_pause import StoppedClocks
from test_paused_clock import PAUSE_SECONDS, restart_with_stoppable_clocks, suspend_with_clocks
from test_time_to_live import HOUR_SECONDS, NODES, set_clocks
from test_wall_clock import execute_until_accepted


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
