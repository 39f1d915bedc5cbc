"""A raise of `disk` takes memory from the index, which may be full."""

from harness.bench import Bench
from harness.programs import MIB

GIB = 1024 * MIB


def test_full_index_keeps_the_former_disk_until_memory_is_raised(cluster):
    def start_with_larger_disk(memory_mib):
        """Returns False if the keys do not fit."""
        cluster.run_local("stop")
        try:
            cluster.run_local("start", "--disk", 80 * GIB, "--memory", memory_mib * MIB)
        except AssertionError as error:
            assert "before all are loaded" in str(error)
            return False
        cluster.wait_until_settled()
        assert bench.run_command("verify")["lookups"]["not_found_count"] == 0
        return True

    def list_capacities():
        return [cluster.connect_to_node(node).info()["capacity_bytes"] for node in range(3)]

    cluster.create(cores=1, memory=96 * MIB, disk=2 * GIB)
    bench = Bench(cluster, "ranking_memory", key_count=1_500_000, value_min_bytes=24,
                  value_max_bytes=24)
    bench.run_command("load")
    former_capacities = list_capacities()

    # A small node that refuses puts still has room for wider entries. So this searches for the
    # least memory that holds the keys. The wider entries need about 6 MiB more.
    assert any(map(start_with_larger_disk, range(72, 97, 2)))
    assert list_capacities() == former_capacities
    assert all("starting again with the former `disk`" in log
               for log in cluster.read_node_logs().values())
    assert start_with_larger_disk(128)
    assert min(list_capacities()) > 64 * GIB
