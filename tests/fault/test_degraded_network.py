"""Network faults that leave every node running and heard by some of its peers."""

import os
import time

import pytest

import faults
from harness.bulk import connect_native_client, import_client_package
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import TIMEOUT_SECONDS, wait_until
from network import CLIENTS, Endpoint, use_ethernet_packets

MAX_PACKET_BYTES = 1200  # Below the size to which a peer link falls back.
MIN_SUSPENSION_SECONDS = 5
MAX_FAILOVER_SECONDS = 5


def start_loaded_cluster(experiment, node_count, **row_settings):
    experiment.start_small_cluster(node_count, "spin-interval=0")
    experiment.load_rows(key_count=5000, rate=2000, lookups_per_update=4, **row_settings)
    experiment.start_load()


def test_every_slot_serves_during_a_split_and_a_bridge_partition(partitionable_experiment):
    experiment = partitionable_experiment
    start_loaded_cluster(experiment, 5)
    for bridge_count in (0, 1):
        experiment.run_fault(faults.split_cluster, bridge_count=bridge_count)
    experiment.stop_load_and_check()


def drop_large_packets(experiment):
    """Node 2 gets the heartbeats of its peers, but not their log entries."""
    def get_condition():
        node = experiment.get_status(0)["nodes"][2]
        return node["state"], node["impairment"]

    *peers, victim = experiment.get_endpoints()[0]
    links = [(peer, victim) for peer in peers]
    with experiment.cut_links(links, f"meta length >= {MAX_PACKET_BYTES}"):
        wait_until(lambda: get_condition() == ("suspended", "slow_network"))
        experiment.recorder.wait_until_available()
        end_time = time.monotonic() + MIN_SUSPENSION_SECONDS + 1
        while time.monotonic() < end_time:
            assert get_condition()[0] != "up"
            time.sleep(0.1)


def test_trailing_node_is_suspended_until_it_keeps_up(partitionable_experiment):
    experiment = partitionable_experiment
    start_loaded_cluster(experiment, 3, value_min_bytes=MAX_PACKET_BYTES,
                         value_max_bytes=MAX_PACKET_BYTES)
    experiment.run_fault(drop_large_packets)
    experiment.stop_load_and_check()


def test_follower_that_misses_the_entries_of_one_leader_trails(partitionable_experiment):
    """One faulty link is no slow network of either end."""
    experiment = partitionable_experiment
    cluster = experiment.cluster
    experiment.start_cluster(3, ["spin-interval=0"], cores=1)
    # The controller's links carry the maps, which can exceed MAX_PACKET_BYTES.
    controller = experiment.get_status(0)["controller"]
    leader, follower = sorted(set(experiment.nodes) - {controller})
    [key] = cluster.list_keys_of_leader(leader, 1)
    endpoints = experiment.get_endpoints()[0]
    links = [(endpoints[leader], endpoints[follower])]
    value = bytes(MAX_PACKET_BYTES)
    with connect_native_client(cluster) as client:
        with experiment.cut_links(links, f"meta length >= {MAX_PACKET_BYTES}"):
            client.put(key, value)
            expected_text = f"marked node {follower} suspended (trailing)"
            wait_until(lambda: expected_text in "".join(cluster.read_node_logs().values()))
        experiment.wait_until_settled()
        assert client.get(key) == value


def test_node_on_a_lossy_link_loses_its_votes_until_the_loss_ends(partitionable_experiment):
    experiment = partitionable_experiment
    cluster = experiment.cluster
    experiment.start_small_cluster(3, "spin-interval=0")
    keys = [cluster.list_keys_of_leader(node, 1)[0].decode() for node in experiment.nodes]
    *peers, victim = experiment.get_endpoints()[0]
    links = [link for peer in peers for link in ((peer, victim), (victim, peer))]
    with experiment.cut_links(links, "numgen random mod 100 < 40"):
        wait_until(lambda: experiment.get_status(0)["nodes"][2]["replicas"] == 0)
        for key in keys:
            cluster.run_cli("put", key, "hello", "--timeout", TIMEOUT_SECONDS)
    experiment.wait_until_settled()
    assert [cluster.run_cli("get", key).stdout for key in keys] == [b"hello"] * len(keys)
    cluster.run_cli("cluster", "verify")


def test_two_voters_serve_over_a_link_that_drops_large_packets(partitionable_experiment):
    experiment = partitionable_experiment
    use_ethernet_packets()
    experiment.start_cluster(3, ["spin-interval=0"], cores=1)
    first, second, _ = experiment.get_endpoints()[0]
    experiment.firewall.drop_packets([(first, second), (second, first)], "meta length > 1280")
    values = {b"key:%d" % index: bytes(4096) for index in range(100)}
    with connect_native_client(experiment.cluster) as client:
        experiment.cluster.kill_processes(2)
        client.put_many(values)
        assert client.get_many(list(values)) == list(values.values())


def cut_client_port(experiment, node):
    return experiment.cut_links([(CLIENTS, Endpoint(None, (experiment.cluster.base_port + node,)))])


def test_leader_with_an_unreachable_client_port_is_not_healthy(partitionable_experiment):
    experiment = partitionable_experiment
    cluster = experiment.cluster
    experiment.start_cluster(3, ["spin-interval=0"], cores=1)
    expected_text = "node 2 leads slots, but does not answer this machine"
    with cut_client_port(experiment, 2):
        status = cluster.get_cluster_status()
        assert not status["healthy"]
        assert any(expected_text in problem for problem in status["problems"])
        result = cluster.run_cli("cluster", "wait-healthy", "--timeout", 1, expected_status=1)
        assert expected_text in result.stderr
    cluster.run_cli("cluster", "wait-healthy")


@mark_known_bug("no node notices that clients cannot reach their primary")
def test_primary_fails_over_from_an_unreachable_client_port(partitionable_experiment):
    experiment = partitionable_experiment
    cluster = experiment.cluster
    experiment.start_cluster(3, ["spin-interval=0"], cores=1)
    primary = cluster.find_primary()
    with cut_client_port(experiment, primary):
        deadline = time.monotonic() + MAX_FAILOVER_SECONDS
        while (node := cluster.find_primary((primary + 1) % 3)) == primary:
            with expect_known_bug():
                assert time.monotonic() < deadline
            time.sleep(0.1)
        assert cluster.connect_to_node(node).set("key", "value")


@pytest.mark.parametrize("has_tls", [False, True])
def test_client_reaches_a_leader_without_its_client_port(partitionable_experiment, has_tls):
    experiment = partitionable_experiment
    cluster = experiment.cluster
    slotkv = import_client_package()
    options = {"password": "", "timeout": TIMEOUT_SECONDS}
    if has_tls:
        ca_path = cluster.directory / "tls" / "ca.pem"
        cluster.programs.environment |= {
            "SLOTKV_PASSWORD": "password",
            "SLOTKV_PEER_SECRET": "secret",
            "SLOTKV_TLS_CA_FILE": str(ca_path),
        }
        options |= {"password": "password", "tls": slotkv.TlsOptions(ca_file=ca_path)}
    experiment.start_cluster(3, ["spin-interval=0"], cores=1, tls=has_tls)
    keys = cluster.list_keys_of_leader(2, 20, **cluster.get_client_options())
    values = {key: os.urandom(300_000) for key in keys}
    with cut_client_port(experiment, 2), slotkv.Client(cluster.get_address(0), **options) as client:
        client.put_many(values)
        assert client.get_many(list(values)) == list(values.values())
