"""The cost and latency of each way to read, on one deployment."""

from collections.abc import Iterator

from benchmarks.deployment import Deployment
from benchmarks.forwarding import BUSY_TIME
from benchmarks.measurement import Measurement, sum_changes

MAIN_JOB = {"lookups_per_update": 15}
FLEET = {"batch_size": 1, "connections": 47, "depth": 48}
RESP = {"protocol": "resp", "resp_routing": "advertised", "zipf_exponent": 0, "connections": 2}
# The lookups per second and core, or 0 for a closed loop, and the other options.
WORKLOADS: dict[str, tuple[int, dict[str, object]]] = {
    "batches": (500_000, {}),
    "batches, fewest nodes": (500_000, {"follower_reads": "all"}),
    "main job": (700_000, {**MAIN_JOB}),
    "main job, fewest nodes": (700_000, {**MAIN_JOB, "follower_reads": "all"}),
    "main job peak": (0, {**MAIN_JOB}),
    "main job peak, fewest nodes": (0, {**MAIN_JOB, "follower_reads": "all"}),
    "single get": (0, {"batch_size": 1, "threads": 1, "depth": 1}),
    "single keys": (37_500, {**FLEET}),
    "single keys peak": (0, {**FLEET}),
    "direct GET": (0, {**RESP, "resp_routing": "leaders"}),
    "forwarded GET": (0, {**RESP}),
    "MGET": (0, {**RESP, "protocol": "resp-multi"}),
    "single MGET": (0, {**RESP, "protocol": "resp-multi", "threads": 1, "depth": 1}),
}


def measure_read_costs(deployment: Deployment) -> Iterator[Measurement]:
    """The busy time is that of all nodes, and includes any updates."""
    core_count = deployment.generator.options["server_cores"]
    for name, (rate, options) in WORKLOADS.items():
        generator = deployment.generator.override(rate=rate * core_count, lookups_per_update="inf")
        report = generator.execute("run", **options)
        lookups = report["lookups"]
        key_count = max(lookups["count"], 1)
        yield Measurement(name, deployment.describe(), {
            "keys/s": lookups["per_second"],
            BUSY_TIME: 1e6 * report["server"]["busy_seconds"] / key_count,
            "p50 us": lookups["latency_us"]["p50"],
            "p99 us": lookups["latency_us"]["p99"],
            "p99.9 us": lookups["latency_us"]["p99.9"],
            **{f"{counter} per 100 keys": 100 * sum_changes(report, counter) / key_count
               for counter in ("total_batches_processed", "clock_probes", "held_reads")}}, [report])
