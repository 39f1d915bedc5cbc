"""Open bugs of stopped and wrong clocks. See journal/bugs/clocks/limits-of-clocks.md."""

import time

import psutil
import redis

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import wait_until
from harness.wire import fetch_replicas
from test_joint_pause import start_client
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


class StoppedClocks:
    """Suspends `processes`, whose clocks read `pause_path`."""

    def __init__(self, processes, pause_path):
        self._processes, self._pause_path = processes, pause_path
        for process in processes:
            process.suspend()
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


def list_replicas(cluster, key):
    with cluster.open_socket() as connection:
        return fetch_replicas(connection)[redis.crc.key_slot(key)]


@mark_known_bug("the two followers are each other's witnesses", strict=False)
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
    wait_until(lambda: set(list_replicas(cluster, key)[1:]) - set(followers))
    cluster.run_cli("put", key.decode(), "new", "--timeout", 60)
    client.stdin.write(b"\n")
    client.stdin.flush()
    clocks.resume_beside(other_processes)
    assert client.stdout.readline() == b"reading\n"
    time.sleep(0.2)
    for process in other_processes:
        process.resume()
    value = client.stdout.readline()
    assert value in (b"b'old'\n", b"b'new'\n")
    with expect_known_bug():
        assert value == b"b'new'\n"
