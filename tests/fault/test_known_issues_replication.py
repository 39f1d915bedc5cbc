"""Open bugs of replication. Each test shows one, and is expected to fail."""

import shutil
import time

import pytest

from faults import corrupt_value
from harness.programs import wait_until
from harness.wire import SLOT_COUNT
from test_wall_clock import TIME_TO_LIVE_SECONDS, restart_with_clock_offset


@pytest.mark.xfail(strict=False, reason="a copy cannot mark one key as unreadable")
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
    assert cluster.run_cli("get", intact_key, "--timeout", 5).stdout == b"hello"


@pytest.mark.xfail(strict=False, reason="no peer message of release 0.2.0 has a time")
def test_first_upgraded_node_does_not_trust_a_wrong_clock(pytestconfig, cluster, tmp_path):
    released_directory = pytestconfig.getoption("--released-bin-directory")
    assert released_directory, "the test needs the programs of release 0.2.0"
    environment = cluster.programs.environment
    current_path = environment["PATH"]
    environment["PATH"] = f"{released_directory}:{current_path}"
    cluster.create()
    cluster.wait_until_settled()
    key = cluster.list_keys_of_leader(0, 1)[0]
    assert cluster.connect_to_node(0).set(key, "value", ex=TIME_TO_LIVE_SECONDS)

    environment["PATH"] = current_path
    restart_with_clock_offset(cluster, 0, 2 * TIME_TO_LIVE_SECONDS, tmp_path)
    time.sleep(1)
    assert cluster.connect_to_cluster().get(key) == b"value"
