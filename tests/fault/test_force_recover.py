"""A slot that loses its leader and a follower stops until an operator accepts the risk."""

import json
import shutil

from harness.bench import Bench
from harness.programs import TIMEOUT_SECONDS, wait_until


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

    def count_recoverable_slots():
        process = cluster.programs.start_process(
            "slotkv", "cluster", "force-recover", "--json", "--seed", cluster.seed
        )
        return json.loads(process.communicate()[0])["slot_count"]

    wait_until(lambda: count_recoverable_slots() == expected_slot_count)
    assert cluster.run_cli("get", keys[0], "--timeout", TIMEOUT_SECONDS).stdout == b"hello"
    # Status 1 is an error. Status 2 would be the wrong answer that the key is absent.
    for key in keys[1:]:
        cluster.run_cli("get", key, "--timeout", 2, expected_status=1)
    assert count_recoverable_slots() == expected_slot_count

    cluster.run_cli("cluster", "force-recover", "--accept-data-loss")
    experiment.wait_until_settled()
    assert [cluster.run_cli("get", key).stdout for key in keys] == [b"hello"] * len(keys)
    bench.run_command("verify")
    cluster.run_cli("cluster", "verify")
