"""The memory limit of small nodes. tests/compatibility has the other open bugs of storage."""

import os
import signal

import pytest

from harness.bench import Bench, read_report
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import MIB, wait_until
from test_node_sizes import connect_fleet


@pytest.mark.parametrize("memory_mib", [
    128,
    pytest.param(96, marks=mark_known_bug("its index cannot spare the whole margin", strict=False)),
])
def test_small_node_stays_within_memory_while_a_peer_rejoins(cluster, memory_mib):
    cluster.create(cores=2, memory=memory_mib * MIB, disk=1024 * MIB)
    benches = [
        Bench(cluster, "ranking_memory", key_count=100_000),
        Bench(cluster, "ranking_memory", key_count=100, key_set=1, value_min_bytes=100_000,
              value_max_bytes=MIB, batch_size=2, write_batch_size=1, depth=4),
    ]
    for bench in benches:
        bench.run_command("load")
    with connect_fleet(cluster):
        processes = [
            bench.start_command("run", lookups_per_update=4, duration_seconds=600)
            for bench in benches
        ]
        try:
            for _ in range(2):
                cluster.kill_processes(2)
                cluster.run_local("start")
        finally:
            for process in processes:
                process.send_signal(signal.SIGINT)
        for process in processes:
            read_report(process)
    with expect_known_bug():
        assert cluster.get_peak_resident_bytes(0) <= memory_mib * MIB


def test_small_node_stays_within_memory_while_its_footers_are_repaired(cluster):
    memory_bytes = 128 * MIB
    cluster.create(cores=1, memory=memory_bytes, disk=256 * MIB, server_option="scrub-period=2s")
    Bench(cluster, "ranking_memory", key_count=90_000, value_min_bytes=2000,
          value_max_bytes=2000).run_command("load")
    path = cluster.get_data_directory(0) / "partition-0.data"
    os.truncate(path, path.stat().st_size // 20)
    wait_until(lambda: not cluster.get_cluster_status()["settled"])
    cluster.wait_until_settled()
    assert max(map(cluster.get_peak_resident_bytes, range(3))) <= memory_bytes
