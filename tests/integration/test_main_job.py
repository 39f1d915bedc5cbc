"""The main job, on nodes that each store 8 times their memory limit."""

from harness.bench import Bench
from harness.programs import MIB

MEMORY_BYTES = 128 * MIB
DISK_BYTES = 1792 * MIB
MEAN_VALUE_BYTES = 512
KEY_COUNT = 8 * MEMORY_BYTES // MEAN_VALUE_BYTES


def count_written_bytes(report):
    updates = report["updates"]
    return updates["count"] * (updates["distinct_share"] or 0) * MEAN_VALUE_BYTES


def test_memory_and_disk_stay_within_limits_while_writes_exceed_disk(cluster, pytestconfig):
    def check_limits():
        for node in range(3):
            assert cluster.get_peak_resident_bytes(node) <= MEMORY_BYTES
            assert 8 * MEMORY_BYTES <= cluster.get_disk_bytes(node) <= DISK_BYTES

    cluster.create(memory=MEMORY_BYTES, disk=DISK_BYTES)
    bench = Bench(cluster, "ranking_tiered", key_count=KEY_COUNT)
    written_bytes = count_written_bytes(bench.run_command("load"))
    check_limits()

    report = bench.run_command("run", duration_seconds=pytestconfig.getoption("--main-job-seconds"))
    assert report["lookups"]["count"] > 0 and report["updates"]["count"] > 0
    assert report["lookups"]["not_found_count"] == 0
    written_bytes += count_written_bytes(report)
    check_limits()

    # Uniform updates leave live records in every segment, so the cleaner has to move them.
    while written_bytes < 1.25 * DISK_BYTES:
        written_bytes += count_written_bytes(
            bench.run_command("run", duration_seconds=5, zipf_exponent=0, lookups_per_update=0.25)
        )
        check_limits()

    lookups = bench.run_command("verify")["lookups"]
    assert (lookups["count"], lookups["not_found_count"]) == (KEY_COUNT, 0)
    check_limits()
