"""A slot that loses two replicas stops until an operator accepts the risk."""

import json
import os
import re
import shutil

from harness.bench import Bench
from harness.programs import TIMEOUT_SECONDS, wait_until

SLOT_COUNT = 16384


def count_recoverable_slots(cluster):
    process = cluster.programs.start_process(
        "slotkv", "cluster", "force-recover", "--json", "--seed", cluster.seed
    )
    return json.loads(process.communicate()[0])["slot_count"]


def test_surviving_replica_serves_only_after_force_recover(experiment):
    cluster = experiment.cluster
    experiment.start_small_cluster(3, "spin-interval=0")
    bench = Bench(cluster, "contended")
    bench.run_command("load")
    bench.run_command("run", duration_seconds=1)
    experiment.wait_until_settled()
    keys = [cluster.list_keys_of_leader(node, 1)[0].decode() for node in experiment.nodes]
    for key in keys:
        cluster.run_cli("put", key, "hello")
    cluster.run_cli("cluster", "verify")  # The survivor now has every write.

    cluster.kill_processes(1, 2)
    status = experiment.get_status(0)
    # A surviving leader holds every acknowledged write, so its slots recover by themselves.
    expected_slot_count = status["slots"]["total"] - status["nodes"][0]["leaders"]
    for node in (1, 2):
        shutil.rmtree(cluster.get_data_directory(node))
        experiment.start_node(node)

    wait_until(lambda: count_recoverable_slots(cluster) == expected_slot_count)
    assert cluster.run_cli("get", keys[0], "--timeout", TIMEOUT_SECONDS).stdout == b"hello"
    # Status 1 is an error. Status 2 would be the wrong answer that the key is absent.
    for key in keys[1:]:
        cluster.run_cli("get", key, "--timeout", 2, expected_status=1)
    assert count_recoverable_slots(cluster) == expected_slot_count

    cluster.run_cli("cluster", "force-recover", "--accept-data-loss")
    experiment.wait_until_settled()
    assert [cluster.run_cli("get", key).stdout for key in keys] == [b"hello"] * len(keys)
    bench.run_command("verify")
    cluster.run_cli("cluster", "verify")


def corrupt_value(cluster, node, value):
    """Overwrites each occurrence of `value` in the partition files of `node`."""
    occurrence_count = 0
    for path in cluster.get_data_directory(node).glob("partition-*.data"):
        with path.open("r+b", buffering=0) as file:
            for match in re.finditer(re.escape(value), file.read()):
                file.seek(match.start())
                file.write(bytes(len(value)))
                occurrence_count += 1
            os.fsync(file.fileno())
    assert occurrence_count > 0


def test_force_recover_drops_only_the_corrupt_record_of_the_last_replica(experiment):
    cluster = experiment.cluster
    experiment.start_small_cluster(3, "spin-interval=0")
    # Node 0 follows node 1 in this slot, so it caches none of the slot's values.
    corrupt_key = cluster.list_keys_of_leader(1, 1)[0].decode()
    intact_key = f"{{{corrupt_key}}}intact"
    cluster.run_cli("put", corrupt_key, "old value")
    cluster.kill_processes(2)
    wait_until(lambda: experiment.get_status(0)["slots"]["degraded"] == SLOT_COUNT)
    cluster.run_cli("put", corrupt_key, "value to corrupt")
    cluster.run_cli("put", intact_key, "hello")
    corrupt_value(cluster, 0, b"value to corrupt")
    cluster.kill_processes(1)
    shutil.rmtree(cluster.get_data_directory(1))
    for node in (1, 2):
        experiment.start_node(node)

    wait_until(lambda: experiment.get_status(0)["slots"]["healthy"] == SLOT_COUNT - 1)
    cluster.run_cli("get", corrupt_key, "--timeout", 2, expected_status=1)
    assert count_recoverable_slots(cluster) == 1

    cluster.run_cli("cluster", "force-recover", "--accept-data-loss")
    experiment.wait_until_settled()
    assert cluster.run_cli("get", intact_key).stdout == b"hello"
    cluster.run_cli("get", corrupt_key, expected_status=2)
    cluster.run_cli("cluster", "verify")
