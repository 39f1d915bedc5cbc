"""A key lives at least its time to live, whatever the clocks of the nodes do."""

import struct
import time

import pytest

from harness.programs import wait_until
from test_paused_clock import (
    PAUSE_SECONDS,
    read_acceptance,
    restart_with_stoppable_clocks,
    suspend_with_clocks,
)
from test_wall_clock import execute_until_accepted

NODES = (0, 1, 2)
HOUR_SECONDS = 3600
SHORT_SECONDS = 5
MAX_LATENESS_SECONDS = 0.5
KEYS = [f"key-{index}" for index in range(100)]


def set_clocks(offset_path, pause_seconds=0, step_seconds=0):
    with offset_path.open("r+b", buffering=0) as offset_file:
        offset_file.write(struct.pack("ll", pause_seconds, step_seconds))


def execute_on_keys(cluster, name, keys, *arguments):
    client = cluster.connect_to_cluster()
    return [execute_until_accepted(client, name, key, *arguments) for key in keys]


class ExpiringKeys:
    """Writes keys, and compares their remaining time with the test's own clock."""

    def __init__(self, cluster, time_to_live_seconds):
        self._cluster = cluster
        self._keys = [f"{key}-{time_to_live_seconds}" for key in KEYS]
        self._min_expiry_time = time.monotonic() + time_to_live_seconds
        execute_on_keys(cluster, "SET", self._keys, "value", "EX", time_to_live_seconds)
        self._max_expiry_time = time.monotonic() + time_to_live_seconds + MAX_LATENESS_SECONDS

    def check_remaining_time(self):
        start_time = time.monotonic()
        remaining_ms = execute_on_keys(self._cluster, "PTTL", self._keys)
        assert min(remaining_ms) + 2 >= (self._min_expiry_time - time.monotonic()) * 1000
        assert max(remaining_ms) <= max((self._max_expiry_time - start_time) * 1000, -2)

    def check_until_expired(self):
        while time.monotonic() < self._max_expiry_time:
            self.check_remaining_time()
        assert not any(execute_on_keys(self._cluster, "EXISTS", self._keys))


@pytest.mark.parametrize("step_seconds", [2 * HOUR_SECONDS, -2 * HOUR_SECONDS])
def test_step_of_all_wall_clocks_changes_no_lifetime(cluster, tmp_path, step_seconds):
    cluster.create(cores=1)
    offset_path = restart_with_stoppable_clocks(cluster, NODES, tmp_path)
    earlier_keys = ExpiringKeys(cluster, HOUR_SECONDS)
    short_keys = ExpiringKeys(cluster, SHORT_SECONDS)
    set_clocks(offset_path, step_seconds=step_seconds)
    short_keys.check_until_expired()
    later_keys = ExpiringKeys(cluster, HOUR_SECONDS + 1)
    set_clocks(offset_path)
    time.sleep(2)
    earlier_keys.check_remaining_time()
    later_keys.check_remaining_time()


def test_step_of_all_wall_clocks_during_a_shutdown_changes_no_lifetime(cluster, tmp_path):
    cluster.create(cores=1)
    offset_path = restart_with_stoppable_clocks(cluster, [], tmp_path)
    cluster.wait_until_settled()
    long_keys = ExpiringKeys(cluster, HOUR_SECONDS)
    short_keys = ExpiringKeys(cluster, SHORT_SECONDS)
    cluster.kill_processes(*NODES)
    set_clocks(offset_path, step_seconds=2 * HOUR_SECONDS)
    time.sleep(2)
    cluster.run_local("start", environment={"LD_PRELOAD": str(tmp_path / "clock.so"),
                                            "PAUSE_FILE": str(offset_path)})
    cluster.wait_until_settled()
    short_keys.check_until_expired()
    long_keys.check_remaining_time()


@pytest.mark.parametrize("paused_nodes", [NODES, NODES[:2]], ids=str)
def test_write_during_a_pause_of_most_replicas_lives_its_time(cluster, tmp_path, paused_nodes):
    cluster.create(cores=1)
    offset_path = restart_with_stoppable_clocks(cluster, paused_nodes, tmp_path)
    keys = cluster.list_keys_of_leader(0, 20)
    # Half of the slots have a clock before the pause.
    execute_on_keys(cluster, "SET", keys[::2], "old", "EX", HOUR_SECONDS)
    connection = cluster.connect_to_node(0).connection_pool.get_connection("SET")
    processes = cluster.get_processes(*paused_nodes)
    suspend_with_clocks(processes, offset_path)
    min_expiry_time = time.monotonic() + SHORT_SECONDS
    for key in keys:
        connection.send_command("SET", key, "value", "EX", SHORT_SECONDS)
    for process in processes:
        process.resume()
    accepted_keys = [key for key in keys if read_acceptance(connection)]
    assert accepted_keys
    set_clocks(offset_path, PAUSE_SECONDS, PAUSE_SECONDS)  # NTP corrects the wall clocks.

    def have_all_expired():
        live_count = sum(execute_on_keys(cluster, "EXISTS", accepted_keys))
        assert live_count == len(accepted_keys) or time.monotonic() >= min_expiry_time
        return live_count == 0

    wait_until(have_all_expired)


def test_jump_of_both_clocks_of_one_node_changes_no_lifetime(cluster, tmp_path):
    cluster.create(cores=1)
    offset_path = restart_with_stoppable_clocks(cluster, [0], tmp_path)
    keys = ExpiringKeys(cluster, HOUR_SECONDS)
    set_clocks(offset_path, pause_seconds=-2 * HOUR_SECONDS)
    time.sleep(2)
    keys.check_remaining_time()


def test_unix_times_are_right_in_a_slot_that_began_under_wrong_wall_clocks(cluster, tmp_path):
    cluster.create(cores=1)
    offset_path = restart_with_stoppable_clocks(cluster, NODES, tmp_path)
    set_clocks(offset_path, step_seconds=2 * HOUR_SECONDS)
    time.sleep(1)
    relative_keys = [f"{{{key}}}relative" for key in KEYS]
    expiry_time_ms = int((time.time() + HOUR_SECONDS) * 1000)
    execute_on_keys(cluster, "SET", relative_keys, "value", "EX", HOUR_SECONDS)
    max_expiry_time_ms = (time.time() + HOUR_SECONDS) * 1000
    set_clocks(offset_path)
    time.sleep(1)
    execute_on_keys(cluster, "SET", KEYS, "value", "PXAT", expiry_time_ms)

    def check_expiry_times():
        assert set(execute_on_keys(cluster, "PEXPIRETIME", KEYS)) == {expiry_time_ms}
        for time_ms in execute_on_keys(cluster, "PEXPIRETIME", relative_keys):
            assert expiry_time_ms <= time_ms <= max_expiry_time_ms

    check_expiry_times()
    cluster.run_cli("cluster", "verify")
    cluster.run_cli("dump", tmp_path / "dump")
    assert all(execute_on_keys(cluster, "DEL", KEYS + relative_keys))
    cluster.run_cli("restore", tmp_path / "dump")
    check_expiry_times()


@pytest.mark.parametrize("node_count", [3, 5])
def test_writes_during_a_pause_of_the_leader_delay_no_other_key(cluster, tmp_path, node_count):
    cluster.create(nodes=node_count, cores=1, server_option="read-mode=client_clock")
    offset_path = restart_with_stoppable_clocks(cluster, [0], tmp_path)
    keys = [key.decode() for key in cluster.list_keys_of_leader(0, 50)]
    execute_on_keys(cluster, "SET", keys, "value", "EX", HOUR_SECONDS)
    max_expiry_time = time.monotonic() + HOUR_SECONDS + MAX_LATENESS_SECONDS
    connection = cluster.connect_to_node(0).connection_pool.get_connection("SET")
    leader, etcd = cluster.get_processes(0, node_count)
    etcd.suspend()  # Prevents a failover.
    suspend_with_clocks([leader], offset_path)
    min_expiry_time = time.monotonic() + HOUR_SECONDS
    later_keys = [f"{{{key}}}later" for key in keys]
    for key in later_keys:
        connection.send_command("SET", key, "value", "EX", HOUR_SECONDS)
    leader.resume()
    assert all(read_acceptance(connection) for _ in later_keys)
    etcd.resume()

    def check_remaining_times():
        start_time = time.monotonic()
        assert max(execute_on_keys(cluster, "PTTL", keys)) <= (max_expiry_time - start_time) * 1000
        remaining_ms = min(execute_on_keys(cluster, "PTTL", later_keys))
        assert remaining_ms + 2 >= (min_expiry_time - time.monotonic()) * 1000

    check_remaining_times()
    cluster.kill_processes(0)
    # Without the library, the node's clock would jump ahead within one boot.
    cluster.run_local("start", environment={"LD_PRELOAD": str(tmp_path / "clock.so"),
                                            "PAUSE_FILE": str(offset_path)})
    cluster.wait_until_settled()
    check_remaining_times()


def test_time_to_live_counts_a_pause_of_two_of_three_replicas(cluster, tmp_path):
    cluster.create(cores=1)
    offset_path = restart_with_stoppable_clocks(cluster, [0, 1], tmp_path)
    min_expiry_time = time.monotonic() + HOUR_SECONDS
    execute_on_keys(cluster, "SET", KEYS, "value", "EX", HOUR_SECONDS)
    # PeerClocksTest has the exact delay. Each stall of the third node adds to it.
    max_expiry_time = time.monotonic() + HOUR_SECONDS + 2 * PAUSE_SECONDS - 1
    processes = cluster.get_processes(0, 1)
    suspend_with_clocks(processes, offset_path, 2 * PAUSE_SECONDS)
    for process in processes:
        process.resume()

    def is_pause_counted():
        start_time = time.monotonic()
        remaining_ms = execute_on_keys(cluster, "PTTL", KEYS)
        assert min(remaining_ms) + 2 >= (min_expiry_time - time.monotonic()) * 1000
        return max(remaining_ms) <= (max_expiry_time - start_time) * 1000

    wait_until(is_pause_counted)
