"""Samples the memory, descriptors and disk use of a cluster's nodes."""

import contextlib
import statistics

import psutil

from harness.programs import MIB

PERIOD_COUNT = 6


def compute_period_medians(values):
    """Returns the median of each of PERIOD_COUNT consecutive parts of `values`."""
    bounds = [len(values) * index // PERIOD_COUNT for index in range(PERIOD_COUNT + 1)]
    return [statistics.median(values[start:max(end, start + 1)])
            for start, end in zip(bounds, bounds[1:])]


def print_series(name, values):
    medians = "".join(f"{median:>9.0f}" for median in compute_period_medians(values))
    print(f"{name:<32} medians{medians}   maximum {max(values):.0f}")


class ResourceMonitor:
    def __init__(self, cluster):
        self.samples = {}  # By the resource's name and the node.
        self._cluster = cluster

    def sample_nodes(self):
        for node in self._cluster.get_local_status()["nodes"]:
            process = psutil.Process(node["pid"])
            with contextlib.suppress(FileNotFoundError):  # A node has renamed a temporary file.
                values = {"resident MiB": process.memory_info().rss / MIB,
                          "descriptors": process.num_fds(),
                          "disk MiB": self._cluster.get_disk_bytes(node["id"]) / MIB}
                for name, value in values.items():
                    self.samples.setdefault((name, node["id"]), []).append(value)

    def print_samples(self):
        for (name, node), values in sorted(self.samples.items()):
            print_series(f"Node {node}, {name}", values)

    def check_growth(self, max_factor):
        """Compares the last period with the second, since the logs fill the disks in the first."""
        for resource, values in self.samples.items():
            medians = compute_period_medians(values)
            assert medians[-1] <= max_factor * medians[1], f"{resource} grows: {medians}"
