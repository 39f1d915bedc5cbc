"""A node that is out of disk or index memory refuses puts, and serves gets and deletes."""

import itertools

import pytest
import redis

from harness.bench import Bench
from harness.programs import KIB, MIB, wait_until

MEMORY_BYTES = 64 * MIB
# No key repeats, since the resend guard may refuse a SET that equals one from before a crash.
KEY_INDEXES = itertools.count()


def put_until_refused(cluster, value):
    """Returns the first key that node 0 refuses, and the error message."""
    client = cluster.connect_to_node()
    tag = cluster.list_keys_of_leader(0, 1)[0].decode()
    for index in KEY_INDEXES:
        key = f"{{{tag}}}{index}"
        try:
            client.set(key, value)
        except redis.ResponseError as error:
            return key, str(error)


@pytest.mark.parametrize(
    "error_name, limit_name, disk_bytes, key_count, value_bytes",
    [
        pytest.param("disk_full", "disk limit", 128 * MIB, 12_000, 16 * KIB, id="disk"),
        pytest.param("index_full", "memory limit", 1024 * MIB, 2_500_000, 24, id="index"),
    ],
)
def test_full_node_refuses_puts_until_keys_are_deleted(
    cluster, error_name, limit_name, disk_bytes, key_count, value_bytes
):
    cluster.create(cores=1, memory=MEMORY_BYTES, disk=disk_bytes)
    sizes = {"value_min_bytes": value_bytes, "value_max_bytes": value_bytes}
    bench = Bench(cluster, "ranking_memory", key_count=key_count, **sizes)
    assert list(bench.run_command("load", "--allow-errors")["updates"]["errors"]) == [error_name]

    def check_full_cluster():
        cluster.wait_until_settled()
        refused_key, message = put_until_refused(cluster, b"v" * value_bytes)
        assert limit_name in message
        assert cluster.connect_to_node().get(refused_key) is None
        lookups = bench.run_command("verify")["lookups"]
        assert 0 < lookups["not_found_count"] < key_count
        for node in range(3):
            assert cluster.get_peak_resident_bytes(node) <= MEMORY_BYTES
            assert cluster.get_disk_bytes(node) <= disk_bytes

    check_full_cluster()
    cluster.kill_processes(0, 1, 2)
    cluster.run_local("start")
    check_full_cluster()

    bench.run_command("delete")
    new_bench = Bench(cluster, "ranking_memory", key_count=key_count // 10, key_set=1, **sizes)
    # Puts may be refused until the cleaner has reclaimed the deleted records.
    wait_until(lambda: not new_bench.run_command("load", "--allow-errors")["updates"]["errors"])

    cluster.kill_processes(0, 1, 2)
    cluster.run_local("start")
    assert new_bench.run_command("verify")["lookups"]["not_found_count"] == 0
    assert bench.run_command("verify")["lookups"]["not_found_count"] == key_count
