"""Flow control does not deadlock, and a returning voter catches up while the writes continue."""

import concurrent.futures
import contextlib
import signal
import threading

import pytest
import redis
import redis.crc

from harness.bench import Bench, read_report
from harness.programs import KIB, MIB, wait_until


def write_keys(client, values):
    """Returns whether the MSET of `values` has succeeded."""
    try:
        return client.mset(values)
    except redis.RedisError:
        return False


def make_large_entry(tag, entry_bytes):
    return {b"{%s}%d" % (tag, index): bytes(entry_bytes // 4) for index in range(4)}


def find_leader(cluster):
    """Returns the leader of the one slot that has keys."""
    return max(range(3), key=cluster.count_led_keys)


def get_appended_bytes(cluster, node):
    return cluster.connect_to_node(node).info()["appended_bytes"]


def wait_for_appends(cluster, node, byte_count):
    expected_bytes = get_appended_bytes(cluster, node) + byte_count
    wait_until(lambda: get_appended_bytes(cluster, node) >= expected_bytes)


@contextlib.contextmanager
def write_at_peak_rate(bench):
    process = bench.start_command("run", lookups_per_update=0, zipf_exponent=0,
                                  duration_seconds=600)
    yield
    assert process.poll() is None
    process.send_signal(signal.SIGINT)
    assert read_report(process)["updates"]["errors"] == {}


def test_largest_entries_of_three_leaders_do_not_block_each_other(cluster):
    cluster.create(cores=1, memory=64 * MIB)
    cluster.wait_until_settled()
    barrier = threading.Barrier(3)

    def write_large_entries(node):
        values = make_large_entry(cluster.list_keys_of_leader(node, 1)[0], 2 * MIB - KIB)
        client = cluster.connect_to_node(node)
        barrier.wait()
        for _ in range(20):
            wait_until(lambda: write_keys(client, values))

    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        list(executor.map(write_large_entries, range(3)))
    cluster.run_cli("cluster", "verify")


@pytest.mark.parametrize("failed_role", ["leader", "follower"])
def test_small_node_takes_over_the_log_of_large_nodes(cluster, failed_role):
    cluster.create(cores=1, memory=1024 * MIB)
    bench = Bench(cluster, "ranking_memory", key_shape="hash-tag", key_count=4000,
                  value_min_bytes=8 * KIB, value_max_bytes=8 * KIB)
    bench.run_command("load")
    cluster.wait_until_settled()
    leader = find_leader(cluster)
    cluster.kill_processes((leader + 1) % 3)
    cluster.run_local("start", "--memory", 64 * MIB)
    cluster.wait_until_settled()
    with write_at_peak_rate(bench):
        wait_for_appends(cluster, leader, 64 * MIB)
        cluster.kill_processes(leader if failed_role == "leader" else (leader + 2) % 3)
        wait_for_appends(cluster, (leader + 1) % 3, 128 * MIB)
    cluster.run_local("start")
    bench.run_command("verify")


@pytest.mark.parametrize("key_count", [1000, 100_000])
def test_slot_regains_its_third_voter_under_peak_writes(cluster, key_count):
    cluster.create(cores=1)
    bench = Bench(cluster, "ranking_memory", key_shape="hash-tag", key_count=key_count)
    bench.run_command("load")
    cluster.wait_until_settled()
    leader = find_leader(cluster)
    with write_at_peak_rate(bench):
        wait_for_appends(cluster, leader, MIB)
        cluster.kill_processes((leader + 1) % 3)
        wait_for_appends(cluster, leader, 64 * MIB)
        cluster.run_local("start")
        cluster.wait_until_settled()
    assert max(map(cluster.get_peak_resident_bytes, range(3))) <= 128 * MIB
    bench.run_command("verify")
    cluster.run_cli("cluster", "verify")


def test_follower_that_missed_an_entry_of_several_frames_needs_no_copy(cluster):
    cluster.create(cores=1)
    cluster.wait_until_settled()
    (tag,) = cluster.list_keys_of_leader(0, 1)
    client = cluster.connect_to_node(0)
    for index in range(64):
        assert client.set(b"{%s}row%d" % (tag, index), bytes(512 * KIB))
    cluster.run_cli("cluster", "verify")
    cluster.kill_processes(1)
    wait_until(lambda: write_keys(client, make_large_entry(tag, 1600 * KIB)))
    cluster.run_local("start")
    cluster.wait_until_settled()
    assert 1600 * KIB < get_appended_bytes(cluster, 1) < 16 * MIB
    cluster.run_cli("cluster", "verify")
