"""Network faults that leave every node running and heard by some of its peers."""

import time

import faults
from harness.programs import TIMEOUT_SECONDS, wait_until

MAX_PACKET_BYTES = 1400
MIN_SUSPENSION_SECONDS = 5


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
        wait_until(lambda: get_condition() == ("suspended", "trailing"))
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
