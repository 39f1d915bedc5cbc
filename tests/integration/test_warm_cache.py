"""Rows that fit in memory are served from it after a failover and after a restart."""

import pytest

from harness.bench import Bench
from harness.monitoring import fetch_path, get_metrics_address
from harness.programs import MIB, wait_until


@pytest.fixture
def bench(cluster):
    cluster.create(memory=148 * MIB)  # The rows nearly fill the cache.
    bench = Bench(cluster, "ranking_memory", key_count=100_000)
    bench.run_command("load")
    return bench


def test_new_leaders_have_their_rows_in_memory(cluster, bench):
    cluster.kill_processes(2)
    assert bench.run_command("verify")["server"]["cache_hit_ratio"] > 0.99


def test_restarted_nodes_are_ready_once_their_rows_are_in_memory(cluster, bench):
    cluster.run_local("stop")
    cluster.run_local("start")
    addresses = [get_metrics_address(cluster, node) for node in range(3)]
    wait_until(lambda: all(fetch_path(address, "/ready")[0] == 200 for address in addresses))
    assert bench.run_command("verify")["server"]["cache_hit_ratio"] > 0.99
