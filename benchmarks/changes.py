"""Cuts and change streams from Python: their speed, and what they cost the main job."""

import concurrent.futures
import os
import statistics
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import numpy as np

from benchmarks.deployment import Deployment
from benchmarks.environment import BenchmarkError
from benchmarks.measurement import Measurement
from benchmarks.multi_table import import_client

ROW_COUNT = 1_000_000
DIMENSION = 128
REPEAT_COUNT = 3
CHANGE_RATE = "changes/s"


def time_calls(function: Callable[[], object], call_count: int) -> dict[str, float]:
    durations_ms = []
    for _ in range(call_count):
        time.sleep(0.05)  # A node refuses a cut that directly follows another.
        start_time = time.perf_counter()
        function()
        durations_ms.append(1000 * (time.perf_counter() - start_time))
    return {"ms": statistics.median(durations_ms), "max ms": max(durations_ms)}


def verify_changes(table: Any, since: bytes, row_count: int) -> None:
    for batch in table.read_changes(since):
        row_count -= np.count_nonzero(batch.rows[:, 0] == batch.ids)
    if row_count != 0:
        raise BenchmarkError(f"{row_count} changes are missing or wrong")


def measure_speed(deployment: Deployment, client: Any, table: Any) -> Iterator[Measurement]:
    settings = deployment.server.settings
    for row_count in (1, 10_000, deployment.environment.scale(ROW_COUNT)):
        since = client.take_cut()
        ids = np.arange(row_count)
        table.put_rows(ids, ids.astype(np.float32).repeat(DIMENSION).reshape(-1, DIMENSION))
        times = time_calls(partial(verify_changes, table, since, row_count), REPEAT_COUNT)
        yield Measurement(f"read_changes, {row_count} rows", settings,
                          {**times, CHANGE_RATE: 1000 * row_count / times["ms"]})
    yield Measurement("take_cut", settings, {**time_calls(client.take_cut, 20)})


def measure_interference(deployment: Deployment, client: Any, table: Any) -> Iterator[Measurement]:
    """The nodes read the main job's changes too, although `table` has none of them."""
    def repeat_step(step: Callable[[bytes], bytes], pause_seconds: float) -> None:
        end_time = time.monotonic() + deployment.environment.trial_seconds
        cursor = client.take_cut()
        while time.monotonic() < end_time:
            time.sleep(pause_seconds)
            cursor = step(cursor)

    def read_to_end(cursor: bytes) -> bytes:
        for batch in table.read_changes(cursor):
            cursor = batch.cursor
        return cursor

    actions = {
        "a consumer every 250 ms": partial(repeat_step, read_to_end, 0.25),
        "a consumer without pauses": partial(repeat_step, read_to_end, 0),
        "cuts without pauses": partial(repeat_step, lambda _: client.take_cut(), 0)}
    for index in range(REPEAT_COUNT):
        alone = deployment.generator.run_during(
            partial(time.sleep, deployment.environment.trial_seconds))
        for name, action in actions.items():
            beside = deployment.generator.run_during(action)
            metrics = {}
            for kind in ("lookup", "update"):
                alone_us, beside_us = (
                    report[f"{kind}s"]["latency_us"]["p99"] for report in (alone, beside))
                metrics[f"{kind} p99 alone us"] = alone_us
                metrics[f"{kind} p99 ratio"] = beside_us / alone_us
            yield Measurement(f"main job beside {name}, run {index}", deployment.describe(),
                              metrics)


def measure_changes(deployment: Deployment) -> Iterator[Measurement]:
    def measure_on_spare_cpus() -> list[Measurement]:
        os.sched_setaffinity(0, deployment.plan.spare_cpus)
        with import_client(deployment).Client(deployment.server.address, timeout=60) as client:
            table = client.create_table("items", np.float32, DIMENSION)
            return [*measure_speed(deployment, client, table),
                    *measure_interference(deployment, client, table)]

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        yield from executor.submit(measure_on_spare_cpus).result()
