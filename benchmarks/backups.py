"""Dumps, increments and restores of a table: their rates, and what they cost the main job."""

import concurrent.futures
import statistics
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from benchmarks.deployment import Deployment
from benchmarks.environment import BenchmarkError, pin_command, run_command, wait_until
from benchmarks.measurement import Measurement
from benchmarks.multi_table import import_client

ROW_COUNT = 1_000_000
DIMENSION = 128
REPEAT_COUNT = 3
ROW_RATE = "rows/s"


def time_command(deployment: Deployment, *arguments: str | Path, part_count: int = 1) -> float:
    """Returns the seconds until every part of a `slotkv` command has ended."""
    def run_part(index: int) -> None:
        command = [deployment.environment.find_program("slotkv"), *map(str, arguments),
                   f"--seed={deployment.server.address}",
                   *([f"--part={index}/{part_count}"] if part_count > 1 else [])]
        run_command(pin_command(command, deployment.plan.spare_cpus))

    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(part_count) as executor:
        list(executor.map(run_part, range(part_count)))
    return time.monotonic() - start_time


def measure_backups(deployment: Deployment) -> Iterator[Measurement]:
    slotkv, settings = import_client(deployment), deployment.server.settings
    row_count = deployment.environment.scale(ROW_COUNT)
    rows = np.random.default_rng().random((row_count, DIMENSION), np.float32)

    def measure_rate(name: str, *arguments: str | Path, part_count: int = 1) -> Measurement:
        durations = []
        for _ in range(REPEAT_COUNT):
            durations.append(time_command(deployment, *arguments, part_count=part_count))
            for version in client.list_versions("items")[:-1]:
                client.drop_version(version[0])
        return Measurement(f"{name}, {part_count} parts", settings, {
            ROW_RATE: row_count / statistics.median(durations),
            "min seconds": min(durations), "max seconds": max(durations)})

    with (slotkv.Client(deployment.server.address, timeout=60) as client,
          deployment.environment.create_directory() as directory):
        full, increment = directory / "full", directory / "increment"
        table = client.import_batches("items", [rows])
        table.get_rows(np.arange(row_count))  # Fills the leaders' caches.
        for part_count in (4, 2, 1):  # The last leaves the whole dump in one file.
            yield measure_rate("dump", "dump", full, "--table=items", "--overwrite",
                               part_count=part_count)
        yield measure_rate("export", "export", "--table=items", "--overwrite",
                           "--ids", directory / "ids", "--rows", directory / "rows")

        changed_ids = np.arange(0, row_count, 100)
        for _ in range(5):
            rows[changed_ids] += 1
            table.put_rows(changed_ids, rows[changed_ids])
        yield measure_rate("increment of 1%", "dump", increment, "--since", full, "--overwrite")
        with slotkv.start_dump(client, increment, since=full, overwrite=True) as checkpoint:
            wait_until(checkpoint.is_ready, "the checkpoint is ready")
            start_time = time.monotonic()
            checkpoint.take_cut()
            cut_seconds = time.monotonic() - start_time
        yield Measurement("checkpoint of 1% from Python", settings, {
            "take_cut() ms": 1000 * cut_seconds,
            "bytes / bytes of the full dump": increment.stat().st_size / full.stat().st_size})

        yield from measure_interference(deployment, directory / "beside")
        for part_count in (1, 2, 4):
            yield measure_rate("restore", "restore", full, increment, "--restart",
                               part_count=part_count)
            if not np.array_equal(client.open_table("items").get_rows(range(row_count))[0], rows):
                raise BenchmarkError("the restored rows differ")


def measure_interference(deployment: Deployment, path: Path) -> Iterator[Measurement]:
    """Alternates between the main job alone and beside back-to-back dumps of the cluster."""
    trial_seconds = deployment.environment.trial_seconds
    durations: list[float] = []

    def dump_repeatedly() -> None:
        durations.clear()
        while sum(durations) < trial_seconds:
            durations.append(time_command(deployment, "dump", path, "--overwrite"))

    for index in range(REPEAT_COUNT):
        reports = [deployment.generator.run_during(lambda: time.sleep(trial_seconds)),
                   deployment.generator.run_during(dump_repeatedly)]
        metrics: dict[str, float | None] = {"max seconds": max(durations)}
        for kind in ("lookup", "update"):
            alone_us, beside_us = (report[f"{kind}s"]["latency_us"]["p99"] for report in reports)
            metrics |= {f"{kind} p99 alone us": alone_us, f"{kind} p99 ratio": beside_us / alone_us}
        yield Measurement(f"main job beside dumps, run {index}", deployment.describe(), metrics)
