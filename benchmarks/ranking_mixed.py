"""Ranking workloads that are less regular than the main job, on rows that exceed the memory.

Each is compared with fio issuing the same bursts of reads, and with a cache that holds exactly the
most popular rows.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from benchmarks.deployment import Deployment
from benchmarks.environment import KIB, Environment
from benchmarks.generality import RowShape, create_row_generator
from benchmarks.generator import Generator, Report
from benchmarks.machine import FIO_FILE_BYTES, measure_burst_p99_us
from benchmarks.measurement import P99, Measurement, measure_run, warm_cache

FIO_RATIO = "p99 / that of fio"
PROTOCOLS = ("native", "resp")
ZIPF_EXPONENT = 0.99
BURST_SIZE_COUNT = 8  # fio approximates the distribution of batch sizes with this many.

MAIN_SHAPE = {"zipf_exponent": ZIPF_EXPONENT, "batch_min_size": 100, "batch_size": 100,
              "value_min_bytes": 256, "value_max_bytes": 768}
MIXED_ROWS = RowShape(1 / 4, options={"value_min_bytes": 32, "value_max_bytes": 4 * KIB,
                                      "batch_min_size": 1, "batch_size": 400})
LARGE_ROWS = RowShape(1 / 1024, 256 * KIB, {"write_batch_size": 1, "batch_min_size": 1,
                                            "batch_size": 1, "zipf_exponent": 0})
SECOND_TABLE = RowShape(1 / 2, options={"lookups_per_update": 0, "zipf_exponent": 0,
                                        "write_batch_size": 1000})


def compute_ideal_hit_ratio(key_count: int, cached_count: float, batch_size: float) -> float:
    """Returns the share of a batch's distinct keys that are among the `cached_count` hottest."""
    # Ranks within 1% of each other form a group, as (first rank, size, weight of each key).
    groups = []
    rank = 1
    while rank <= key_count:
        size = min(max(1, rank // 100), key_count + 1 - rank)
        groups.append((rank, size, (rank + (size - 1) / 2) ** -ZIPF_EXPONENT))
        rank += size
    total_weight = sum(size * weight for _, size, weight in groups)
    hit_count = distinct_count = 0.0
    for rank, size, weight in groups:
        probability = 1 - (1 - weight / total_weight) ** batch_size
        distinct_count += size * probability
        hit_count += min(size, max(0, cached_count + 1 - rank)) * probability
    return hit_count / distinct_count


@dataclass(frozen=True)
class WorkloadRunner:
    deployment: Deployment
    fio_directory: Path

    def measure_workload(self, name: str, generator: Generator,
                         background: Generator | None = None) -> Iterator[Measurement]:
        def run_protocols() -> None:
            reports.extend(paced.execute("run", protocol=protocol) for protocol in PROTOCOLS)

        paced = generator.override(rate=self.deployment.shape.lookup_rate, threads=1)
        reports: list[Report] = []
        background_rate = None
        if background:
            report = background.reverse_cpus().override(threads=1).run_during(run_protocols)
            background_rate = report["lookups"]["per_second"] + report["updates"]["per_second"]
        else:
            run_protocols()
        fio_p99_us = measure_fio_p99_us(self.deployment.environment, self.fio_directory, paced,
                                        reports[0])
        for protocol, report in zip(PROTOCOLS, reports):
            settings = self.deployment.describe(paced.override(protocol=protocol))
            measurement = measure_run(f"{name}, {protocol}", settings, report)
            cached_count = sum(node["last"]["cached_value_count"]
                               for node in report["server"]["nodes"].values())
            measurement.metrics.update({
                "fio p99 us": fio_p99_us,
                FIO_RATIO: (measurement.metrics[P99] or 0) / fio_p99_us,
                "ideal hit ratio": compute_ideal_hit_ratio(paced.options["key_count"], cached_count,
                                                           get_batch_size(paced, 0.5)),
                "background keys/s": background_rate})
            yield measurement


def measure_fio_p99_us(environment: Environment, directory: Path, generator: Generator,
                       report: Report) -> float:
    """Returns the p99 of fio for the bursts of reads that `generator` caused in `report`."""
    options = generator.options
    miss_ratio = 1 - (report["server"]["cache_hit_ratio"] or 0)
    read_share = report["lookups"]["distinct_share"] * miss_ratio
    read_counts = [
        max(1, round(read_share * get_batch_size(generator, (index + 0.5) / BURST_SIZE_COUNT)))
        for index in range(BURST_SIZE_COUNT)]
    return measure_burst_p99_us(
        environment, directory, read_counts,
        (options["value_min_bytes"] + options["value_max_bytes"]) / 2,
        options["rate"] / get_batch_size(generator, 0.5))


def get_batch_size(generator: Generator, quantile: float) -> float:
    min_size, max_size = generator.options["batch_min_size"], generator.options["batch_size"]
    return float(min_size + quantile * (max_size - min_size))


def measure_ranking_mixed(deployment: Deployment) -> Iterator[Measurement]:
    environment = deployment.environment
    base = deployment.generator.override(**MAIN_SHAPE)
    # It reads beside the updates of `base`, so it cannot share the file of their versions.
    reader = base.override(state="", lookups_per_update="inf")
    with environment.create_directory(environment.scale(FIO_FILE_BYTES)) as directory:
        runner = WorkloadRunner(deployment, directory)
        warm_cache(base)
        yield from runner.measure_workload("main job", base)
        yield from runner.measure_workload("beside batches of 5,000", base, reader.override(
            batch_min_size=5000, batch_size=5000, rate=50_000))
        yield from runner.measure_workload(
            "beside a closed loop of uniform batches of 5,000", base, reader.override(
                batch_min_size=5000, batch_size=5000, zipf_exponent=0, rate=0, connections=4))

        large = create_row_generator(base, 1, LARGE_ROWS)
        large.execute("load")
        yield from runner.measure_workload("beside 256 KiB values", base,
                                           large.override(lookups_per_update="inf", rate=200))
        large.execute("delete")

        writer = create_row_generator(base, 2, SECOND_TABLE).override(state="")
        yield from runner.measure_workload("beside write bursts", base,
                                           writer.override(rate=20_000))
        yield from runner.measure_workload(
            "beside write bursts with deletes and expiry", base,
            writer.override(rate=20_000, delete_share=0.2, time_to_live_seconds=1))
        yield from runner.measure_workload("beside a table load at low priority, like an import",
                                           base, writer.override(rate=0, write_priority="low"))
        yield from runner.measure_workload("beside a table load", base, writer.override(rate=0))
        writer.execute("delete")

        drifting = base.override(shift_keys_per_second=400)
        yield from runner.measure_workload("drifting popularity", drifting)

        base.execute("delete")
        mixed = create_row_generator(base, 3, MIXED_ROWS)
        mixed.execute("load")
        warm_cache(mixed)
        yield from runner.measure_workload("mixed rows and batches", mixed)
