"""Slots serve although etcd stops between the publication and the activation of a configuration."""

import time

import pytest
import redis

from harness.programs import TIMEOUT_SECONDS, wait_until

MOVED_SLOTS = "0-16383"
MAX_ATTEMPT_COUNT = 20


def do_resp_scans_finish(experiment):
    """With resp-topology=leaders, they do only if each node names the leaders that serve."""
    try:
        for node in experiment.nodes:
            list(experiment.cluster.connect_to_node(node).scan_iter(count=2048))
    except redis.ResponseError:
        return False
    return True


def freeze_etcd_during_move(experiment):
    cluster = experiment.cluster
    etcd_members = cluster.get_processes(*experiment.list_etcd_indexes())

    def count_reconfiguring_slots(node):
        return experiment.get_status(node)["slots"]["reconfiguring"]

    for attempt in range(MAX_ATTEMPT_COUNT):
        node = experiment.nodes[attempt % len(experiment.nodes)]
        cluster.run_cli("cluster", "move-slots", "--slots", MOVED_SLOTS, "--to", node, "--no-wait")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (status := experiment.get_status(node))["slots"]["reconfiguring"]:
            if status["settled"]:
                break
            assert time.monotonic() < deadline, status
        for member in etcd_members:
            member.suspend()
        try:
            time.sleep(0.1)  # For a reply that etcd has already sent.
            if count_reconfiguring_slots(node) > 0:
                experiment.hold_fault()
                # A scan needs every slot.
                cluster.run_cli("dump", cluster.directory / "dump", "--overwrite", "--timeout", 10)
                wait_until(lambda: do_resp_scans_finish(experiment))
                # Otherwise the activation was only delayed.
                if count_reconfiguring_slots(node) > 0:
                    return
        finally:
            for member in etcd_members:
                member.resume()
        wait_until(lambda: experiment.get_status(0)["metadata"] == "available")
    pytest.fail(f"none of {MAX_ATTEMPT_COUNT} moves was interrupted")


@pytest.mark.parametrize("node_count, topology", [(3, "single"), (4, "single"), (4, "leaders")])
def test_slot_serves_if_etcd_stops_during_its_move(experiment, node_count, topology):
    experiment.start_small_cluster(node_count, f"resp-topology={topology}")
    experiment.load_rows(key_count=5_000, rate=5_000)
    experiment.start_load()
    experiment.run_fault(freeze_etcd_during_move)
    experiment.stop_load_and_check()
