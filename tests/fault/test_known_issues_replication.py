"""Open bugs of replication. Each test shows one, and is expected to fail."""

import shutil

from faults import corrupt_value
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import wait_until
from harness.wire import SLOT_COUNT


@mark_known_bug("a copy cannot mark one key as unreadable")
def test_corrupt_record_of_the_last_replica_leaves_its_other_keys_readable(experiment):
    cluster = experiment.cluster
    experiment.start_small_cluster(3, "spin-interval=0")
    corrupt_key = cluster.list_keys_of_leader(1, 1, "a-key-of-over-16-bytes")[0].decode()
    intact_key = f"{{{corrupt_key}}}intact"
    cluster.kill_processes(2)
    wait_until(lambda: experiment.get_status(0)["slots"]["degraded"] == SLOT_COUNT)
    for key, value in ((corrupt_key, "value to corrupt"), (intact_key, "hello")):
        cluster.run_cli("put", key, value)
    wait_until(lambda: corrupt_value(cluster, 0, b"value to corrupt"))
    cluster.kill_processes(1)
    shutil.rmtree(cluster.get_data_directory(1))
    for node in (1, 2):
        experiment.start_node(node)

    wait_until(lambda: experiment.get_status(0)["slots"]["healthy"] >= SLOT_COUNT - 1)
    with expect_known_bug(match="exited with 1"):
        assert cluster.run_cli("get", intact_key, "--timeout", 5).stdout == b"hello"
