"""Checks that the speed of cached lookups does not depend on the shape of the workload."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from benchmarks.deployment import Deployment
from benchmarks.environment import KIB, MIB
from benchmarks.generator import Generator, Report
from benchmarks.measurement import FAILURES, Measurement, count_failures, get_operations

BASE_RATE = "keys/s: random 16 B keys, 512 B values, batches of 100"
SMALL_BATCHES = {"batch_size": 10, "rate": 50_000, "threads": 1}

# Each reads the rows of the deployment.
REQUEST_SHAPES: dict[str, dict[str, object]] = {
    "batches of 1": {"batch_size": 1, "depth": 16},
    "batches of 10": {"batch_size": 10, "depth": 16},
    "batches of 1,000": {"batch_size": 1000, "depth": 2},
    "batches of 10,000": {"batch_size": 10_000, "depth": 1},
    "90% absent keys": {"absent_share": 0.9},
    "Zipf 0.99": {"zipf_exponent": 0.99},
    "Zipf 1.3": {"zipf_exponent": 1.3},
    "Zipf 0.99, moving by 100 k ranks/s": {"zipf_exponent": 0.99, "shift_keys_per_second": 1e5},
}


@dataclass(frozen=True)
class RowShape:
    """Rows that are loaded for one measurement."""

    key_count_factor: float = 1
    value_bytes: int | None = None
    options: Mapping[str, object] = field(default_factory=dict)


ROW_SHAPES = {
    "sequential keys": RowShape(options={"key_shape": "sequential"}),
    "structured keys": RowShape(options={"key_shape": "structured"}),
    "64 B keys": RowShape(options={"key_shape": "structured", "key_bytes": 64}),
    "256 B keys": RowShape(1 / 2, options={"key_shape": "structured", "key_bytes": 256}),
    "4 KiB values": RowShape(1 / 8, 4 * KIB, {"batch_size": 16}),
    "64 KiB values": RowShape(1 / 128, 64 * KIB, {"batch_size": 1, "write_batch_size": 4}),
    "1 MiB values": RowShape(1 / 2048, MIB, {"batch_size": 1, "write_batch_size": 1, "depth": 1}),
    "8 B values": RowShape(1 / 2, 8, {"write_batch_size": 1000}),
    "8 B values, 10x keys": RowShape(5, 8, {"write_batch_size": 1000}),
}


def create_row_generator(generator: Generator, key_set: int, shape: RowShape) -> Generator:
    """Returns a generator for rows that are not loaded yet."""
    generator = generator.override(
        key_set=key_set, state=f"{generator.options['state']}.{key_set}",
        key_count=max(1, int(generator.options["key_count"] * shape.key_count_factor)),
        **shape.options)
    if shape.value_bytes is not None:
        generator = generator.override(value_min_bytes=shape.value_bytes,
                                       value_max_bytes=shape.value_bytes)
    return generator


def measure_generality(deployment: Deployment) -> Iterator[Measurement]:
    def add_rate(name: str, report: Report) -> None:
        measurement.reports.append(report)
        measurement.metrics[name] = get_operations(report)["per_second"]

    def add_latency(name: str, generator: Generator) -> None:
        measurement.reports.append(report := generator.execute("run"))
        measurement.metrics[f"p99 us: {name}"] = get_operations(report)["latency_us"]["p99"]

    def add_latency_beside(name: str, large: Generator) -> None:
        large.override(threads=1, depth=2).run_during(
            lambda: add_latency(f"batches of 10 beside {name}", small))

    base = deployment.generator
    small = base.reverse_cpus().override(**SMALL_BATCHES)
    measurement = Measurement(deployment.system, deployment.describe(), {})
    add_rate(BASE_RATE, base.execute("run"))
    for name, options in REQUEST_SHAPES.items():
        add_rate(f"keys/s: {name}", base.execute("run", **options))
    add_latency("200 k keys/s", base.override(rate=200_000))
    add_latency("100 k keys/s, and 11x that for 1 ms in 10", base.override(
        rate=100_000, burst_factor=11, burst_seconds=0.001, burst_period_seconds=0.01))
    add_latency("batches of 10 alone", small)
    add_latency_beside("batches of 10,000", base.override(batch_size=10_000))
    for key_set, (name, shape) in enumerate(ROW_SHAPES.items(), start=1):
        generator = create_row_generator(base, key_set, shape)
        generator.execute("load")
        generator.execute("verify")  # Also fills the cache.
        add_rate(f"keys/s: {name}", generator.execute("run"))
        if shape.value_bytes == MIB:
            add_latency_beside(name, generator)
        if key_set < len(ROW_SHAPES):
            generator.execute("delete")
    measurement.metrics[FAILURES] = sum(map(count_failures, measurement.reports))
    yield measurement
