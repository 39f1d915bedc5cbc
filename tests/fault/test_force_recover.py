"""The loss of two replicas of a slot stops the slot until an operator accepts the risk."""

import json
import shutil

from harness.bench import Bench
from harness.programs import wait_until


def test_surviving_replica_serves_only_after_force_recover(experiment):
    cluster = experiment.cluster
    experiment.start_small_cluster(3, "spin-interval=0")
    bench = Bench(cluster, "contended")
    bench.run_command("load")
    bench.run_command("run", duration_seconds=1)
    cluster.run_cli("put", "greeting", "hello")
    cluster.run_cli("cluster", "verify")  # The survivor now has every write.

    cluster.kill_processes(1, 2)
    for node in (1, 2):
        shutil.rmtree(cluster.get_data_directory(node))
        experiment.start_node(node)

    def count_recoverable_slots():
        process = cluster.programs.start_process(
            "slotkv", "cluster", "force-recover", "--json", "--seed", cluster.seed
        )
        return json.loads(process.communicate()[0])["slot_count"]

    wait_until(lambda: count_recoverable_slots() == 16384)
    # Status 1 is an error. Status 2 would be the wrong answer that the key is absent.
    cluster.run_cli("get", "greeting", "--timeout", 4, expected_status=1)

    cluster.run_cli("cluster", "force-recover", "--accept-data-loss")
    experiment.wait_until_settled()
    assert cluster.run_cli("get", "greeting").stdout == b"hello"
    bench.run_command("verify")
    cluster.run_cli("cluster", "verify")
