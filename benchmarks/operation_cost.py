"""The busy CPU time and the disk traffic of one lookup and one update."""

from collections.abc import Iterator
from pathlib import Path

from benchmarks.deployment import Deployment
from benchmarks.generator import Generator
from benchmarks.measurement import PEAK_RATE, Measurement, divide, sum_changes, summarize_run

UPDATE_COST = "busy us per update"
LOOKUPS_PER_SECOND_PER_CORE = 500_000


def read_disk_bytes(deployment: Deployment) -> int:
    """Returns how many bytes the server processes have read from and written to storage."""
    lines = [line.split() for pid in deployment.server.list_pids()
             for line in Path(f"/proc/{pid}/io").read_text().splitlines()]
    return sum(int(value) for name, value in lines if name in ("read_bytes:", "write_bytes:"))


def measure_costs(deployment: Deployment, generator: Generator) -> Measurement:
    """Charges the updates with what the open-loop workload costs beyond the same lookups alone."""
    seconds = 3 * deployment.environment.trial_seconds
    first_disk_bytes = read_disk_bytes(deployment)
    mixed = generator.execute("run", duration_seconds=seconds)
    measured_share = seconds / (seconds + generator.options["warmup_seconds"])
    disk_bytes = (read_disk_bytes(deployment) - first_disk_bytes) * measured_share
    read_only = generator.execute("run", lookups_per_update="inf")

    lookup_seconds = read_only["server"]["busy_seconds"] / max(read_only["lookups"]["count"], 1)
    update_seconds = mixed["server"]["busy_seconds"] - lookup_seconds * mixed["lookups"]["count"]
    return Measurement(deployment.system, deployment.describe(), {
        UPDATE_COST: divide(1e6 * update_seconds, mixed["updates"]["count"]),
        "busy us per lookup": 1e6 * lookup_seconds,
        "disk bytes per update": divide(disk_bytes, mixed["updates"]["count"]),
        **summarize_run(mixed)}, [mixed, read_only])


def measure_operation_cost(deployment: Deployment) -> Iterator[Measurement]:
    generator = deployment.generator.override(
        rate=LOOKUPS_PER_SECOND_PER_CORE * deployment.generator.options["server_cores"],
        warmup_seconds=0)
    deployment.overwrite_until_cleaning()
    measurement = measure_costs(deployment, generator)
    peak = generator.execute("run", rate=0)
    measurement.metrics[PEAK_RATE] = peak["server"]["lookups_per_second_per_core"]
    measurement.reports.append(peak)
    yield measurement


def measure_put_cost(deployment: Deployment) -> Iterator[Measurement]:
    """Measures updates alone, at their peak rate, in each shape that takes a path of its own."""
    def measure(variant: str, generator: Generator) -> Measurement:
        report = generator.execute("run", lookups_per_update=0, rate=0)
        update_count = report["updates"]["count"]
        return Measurement(variant, deployment.describe(generator), {
            UPDATE_COST: divide(1e6 * report["server"]["busy_seconds"], update_count),
            "updates/s": report["updates"]["per_second"],
            "log bytes per update": divide(sum_changes(report, "appended_bytes"), update_count),
        }, [report])

    deployment.overwrite_until_cleaning()
    yield measure("Zipf", deployment.generator)
    options = deployment.generator.options
    variants: dict[str, dict[str, object]] = {
        "uniform": {},
        "uniform, one hash tag": {"key_shape": "hash-tag"},
        "uniform, with a time to live": {"time_to_live_seconds": 3600}}
    for key_set, (variant, overrides) in enumerate(variants.items(), start=1):
        generator = deployment.generator.override(
            key_set=key_set, key_count=options["key_count"] // 4, zipf_exponent=0,
            state=f"{options['state']}.{key_set}", **overrides)
        generator.execute("load")
        yield measure(variant, generator)
        generator.execute("delete")
