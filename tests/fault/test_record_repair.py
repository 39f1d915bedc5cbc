"""Single corrupt records are repaired from a peer."""

import shutil

from experiment import SMALL_NODES
from faults import corrupt_value, wait_for_scrub_pass
from harness.programs import wait_until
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
