"""Single corrupt records are repaired from a peer."""

import itertools
import shutil

import pytest
import redis

from experiment import SMALL_NODES
from faults import corrupt_value, wait_for_scrub_pass
from harness.programs import KIB, MIB, wait_until
from harness.wire import SLOT_COUNT


def test_two_voters_with_different_corrupt_records_heal_to_three(experiment):
    cluster = experiment.cluster
    experiment.start_cluster(3, ("spin-interval=0", "scrub-period=1s"), **SMALL_NODES)
    cluster.kill_processes(2)
    shutil.rmtree(cluster.get_data_directory(2))
    wait_until(lambda: experiment.get_status(0)["slots"]["degraded"] == SLOT_COUNT)
    values = {}
    for node in (0, 1):
        # The index has only a digest of the second key.
        for key in (f"{{tag}}{node}", f"{{tag}}{node}, a key of more than 16 bytes"):
            values[key] = f"value {len(values)} to corrupt"
            cluster.run_cli("put", key, values[key])
            wait_until(lambda: corrupt_value(cluster, node, values[key].encode()))

    experiment.start_node(2)
    experiment.wait_until_settled()
    # A copy reads a cached value from memory, so only the scrub finds the leader's short key.
    for node in (0, 1):
        wait_for_scrub_pass(experiment, node)
    experiment.wait_until_settled()
    cluster.run_cli("cluster", "verify")
    assert {key: cluster.run_cli("get", key).stdout.decode() for key in values} == values


def test_full_cluster_repairs_different_corrupt_records_of_all_voters(experiment):
    cluster = experiment.cluster
    experiment.start_cluster(3, ("spin-interval=0", "scrub-period=1s"), cores=1,
                             memory=64 * MIB, disk=64 * MIB)
    client = cluster.connect_to_cluster()
    values = {f"{{tag}}{node}": f"value {node} to corrupt".encode() for node in range(3)}
    for key, value in values.items():
        client.set(key, value)
    with pytest.raises(redis.ResponseError, match="disk limit"):
        for index in itertools.count():
            client.set(f"filler-{index}", bytes(24 * KIB))
    experiment.wait_until_settled()

    # After the restart, no node has an intact copy of the slot on its disk or in its cache.
    cluster.kill_processes(0, 1, 2)
    for node, value in enumerate(values.values()):
        assert corrupt_value(cluster, node, value) > 0
    cluster.run_local("start")
    assert {key: cluster.run_cli("get", key).stdout for key in values} == values
    wait_until(lambda: all(cluster.connect_to_node(node).info()["scrub_pass_count"]
                           for node in range(3)))
    experiment.wait_until_settled()
    cluster.run_cli("cluster", "verify")
    with pytest.raises(redis.ResponseError, match="disk limit"):
        cluster.connect_to_cluster().set("new key", "")
