"""Repairs and drains: racks, nodes that return late, and replicas that do not fit."""

import json
import os
import random

import pytest
import redis

from harness.bench import Bench
from harness.programs import KIB, MIB, wait_until

SLOT_COUNT = 16384


def get_slot_counts(cluster):
    return cluster.get_cluster_status()["slots"]


def get_fill(cluster, node):
    """Returns the higher of the node's disk and index use, relative to their limits."""
    info = cluster.connect_to_node(node).info("everything")
    return max(info["live_bytes"] / info["capacity_bytes"], info["fullest_index_percent"] / 100)


def fill_nodes(cluster, fill, value_bytes, keys_per_slot):
    """Writes to one slot after another until node 0 reaches `fill`."""
    client = cluster.connect_to_cluster()
    tag = 0
    while tag % 16 != 0 or get_fill(cluster, 0) < fill:
        tag += 1
        client.mset({f"{{{tag}}}{index}": bytes(value_bytes) for index in range(keys_per_slot)})


def assert_new_keys_are_accepted(cluster):
    client = cluster.connect_to_cluster()
    assert all(client.set(os.urandom(16), b"value") for _ in range(100))


def test_repair_within_one_rack_is_reported_and_undone(cluster):
    cluster.create(nodes=4, racks=3, cores=1, server_option="repair-delay=2s")
    bench = Bench(cluster, "ranking_memory", key_count=5000)
    bench.run_command("load")
    cluster.kill_processes(2)  # The only node of its rack.
    wait_until(lambda: get_slot_counts(cluster)["rack_violations"] == SLOT_COUNT)
    cluster.run_local("start-node", "--node", 2)
    wait_until(lambda: get_slot_counts(cluster)["rack_violations"] == 0)
    assert cluster.get_cluster_status()["nodes"][2]["replicas"] == SLOT_COUNT
    bench.run_command("verify")


def test_regroup_restores_four_peers_per_node_and_needs_every_node(cluster):
    def get_peer_count(*arguments):
        output = cluster.run_cli("cluster", *arguments, "--json").stdout
        return json.loads(output)["mean_peer_count"]

    cluster.create(nodes=6, cores=1)
    bench = Bench(cluster, "ranking_memory", key_count=5000)
    bench.run_command("load")
    for node in range(1, 6):
        slots = f"{100 * node}-{100 * node + 49}"
        peer_count = get_peer_count("move-slots", "--slots", slots, "--to", node)
    assert peer_count > 4
    assert get_peer_count("rebalance", "--regroup") == 4
    bench.run_command("verify")

    cluster.kill_processes(5)
    wait_until(lambda: cluster.get_cluster_status()["nodes"][5]["state"] == "down")
    assert "is not up" in cluster.run_cli(
        "cluster", "rebalance", "--regroup", expected_status=1).stderr


def test_repair_that_does_not_fit_leaves_puts_working_until_the_node_returns(cluster):
    cluster.create(nodes=4, cores=1, disk=64 * MIB, server_option="repair-delay=2s")
    fill_nodes(cluster, 0.78, value_bytes=4 * KIB, keys_per_slot=10)
    cluster.kill_processes(3)
    wait_until(lambda: min(get_fill(cluster, node) for node in range(3)) > 0.88)
    assert "has no room for the missing replicas" in cluster.run_cli(
        "cluster", "rebalance", expected_status=1).stderr
    assert max(get_fill(cluster, node) for node in range(3)) < 0.93
    assert_new_keys_are_accepted(cluster)

    cluster.run_local("start-node", "--node", 3)
    fills = []

    def is_healthy():
        fills.append(get_fill(cluster, 3))
        return cluster.get_cluster_status()["healthy"]

    wait_until(is_healthy)
    assert min(fills) > 0.2, "node 3 has deleted replicas that fit nowhere else"
    cluster.wait_until_settled()
    cluster.run_cli("cluster", "verify")


@pytest.mark.parametrize("disk, value_bytes, keys_per_slot",
                         [(64 * MIB, 4 * KIB, 10), (512 * MIB, 1, 500)], ids=["disk", "index"])
def test_drain_that_does_not_fit_reports_the_remaining_replicas(
        cluster, disk, value_bytes, keys_per_slot):
    cluster.create(nodes=4, cores=1, memory=64 * MIB, disk=disk)
    fill_nodes(cluster, 0.78, value_bytes, keys_per_slot)
    drain = cluster.run_cli("cluster", "drain", "--node", 3, expected_status=1)
    replica_count = cluster.get_cluster_status()["nodes"][3]["replicas"]
    assert f"Node 3 is not drained and keeps {replica_count} replicas" in drain.stderr
    assert_new_keys_are_accepted(cluster)

    cluster.run_local("add-node")
    cluster.run_cli("cluster", "drain", "--node", 3)
    assert cluster.get_cluster_status()["nodes"][3]["replicas"] == 0


def test_large_values_are_refused_only_at_the_reported_capacity(cluster):
    cluster.create(cores=1, disk=128 * MIB)
    client = cluster.connect_to_cluster()
    generator = random.Random(1)
    with pytest.raises(redis.ResponseError, match="DISKFULL"):
        for index in range(1000):
            client.set(f"key-{index}", bytes(generator.randint(100_000, MIB)))
    wait_until(lambda: min(get_fill(cluster, node) for node in range(3)) >= 0.99)
    assert get_slot_counts(cluster)["degraded"] == 0
    cluster.run_cli("cluster", "verify")
