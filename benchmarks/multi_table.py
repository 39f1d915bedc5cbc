"""One ranking request from Python: the rows of many tables in one call."""

import asyncio
import importlib
import inspect
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from benchmarks.deployment import Deployment
from benchmarks.environment import BenchmarkError, UnavailableError, pin_this_thread
from benchmarks.measurement import P50, P99, Measurement, Metrics

TABLE_COUNT = 26
ROWS_PER_TABLE = 10_000
DIMENSION = 128
ROUND_COUNT = 10  # The variants take turns, because the speed of a shared machine drifts.
SHAPES = ((TABLE_COUNT, 4), (2, 1), (TABLE_COUNT, 500))  # Tables, and rows of each.
TIME_RATIO = "p50 / p50 of as many rows of one table"

Ids = NDArray[np.int64]
Requests = list[tuple[Any, Ids]]


def import_client(deployment: Deployment) -> Any:
    """Returns the package slotkv of the build that is measured, or else the installed one."""
    sys.path.insert(0, str(deployment.environment.bin_directory.resolve().parent / "python"))
    try:
        return importlib.import_module("slotkv")
    except ImportError as error:
        raise UnavailableError(f"{error}; build with -DSLOTKV_BUILD_PYTHON=ON") from error
    finally:
        del sys.path[0]


def create_rows(ids: Ids) -> NDArray[np.float32]:
    return np.repeat(ids.astype(np.float32), DIMENSION).reshape(-1, DIMENSION)


@dataclass
class Variant:
    draw_requests: Callable[[], Requests]
    get_rows: Callable[[Requests], Any]
    latencies_us: list[float] = field(default_factory=list)
    message_count: int = 0

    async def run_round(self, deployment: Deployment) -> None:
        """Calls `get_rows` in a closed loop. Only the calls are timed, and every row is checked."""
        self.message_count -= deployment.count_messages()
        end_time = time.perf_counter() + deployment.environment.trial_seconds / 3 / ROUND_COUNT
        while not self.latencies_us or time.perf_counter() < end_time:
            await self._time_request()
        self.message_count += deployment.count_messages()

    def summarize(self, base: "Variant") -> Metrics:
        p50_us, p99_us = np.percentile(self.latencies_us, [50, 99]).tolist()
        return {P50: p50_us, P99: p99_us, TIME_RATIO: p50_us / float(np.median(base.latencies_us)),
                "messages per request": self.message_count / len(self.latencies_us)}

    async def _time_request(self) -> None:
        requests = self.draw_requests()
        start_time = time.perf_counter()
        results = self.get_rows(requests)
        if inspect.iscoroutine(results):
            results = await results
        self.latencies_us.append(1e6 * (time.perf_counter() - start_time))
        ids = np.concatenate([ids for _, ids in requests])
        if not np.array_equal(np.concatenate([rows for rows, _ in results]), create_rows(ids)):
            raise BenchmarkError(f"wrong answers for the IDs {ids}")


async def measure_shape(deployment: Deployment, slotkv: Any, table_count: int,
                        row_count: int) -> list[Measurement]:
    def draw_ids() -> Ids:
        offsets = random.integers(rows_per_table, size=(table_count, row_count))
        return offsets + rows_per_table * np.arange(table_count)[:, np.newaxis]

    def draw_requests(tables: list[Any]) -> Requests:
        return list(zip(tables, draw_ids()))

    random = np.random.default_rng()
    rows_per_table = max(deployment.environment.scale(ROWS_PER_TABLE), 1)
    address = deployment.server.address
    async with slotkv.AsyncClient(address) as async_client:
        with slotkv.Client(address) as client:
            combined_table, *tables = client.list_tables()
            _, *async_tables = await async_client.list_tables()
            base = Variant(lambda: [(combined_table, draw_ids().ravel())], get_each_table)
            variants = {
                "one call": Variant(partial(draw_requests, tables), client.get_rows),
                "asyncio": Variant(partial(draw_requests, async_tables), async_client.get_rows),
                "one table": base,
                "a call per table": Variant(partial(draw_requests, tables), get_each_table)}
            for variant in ROUND_COUNT * list(variants.values()):
                await variant.run_round(deployment)
    return [Measurement(f"{table_count} x {row_count}, {name}", deployment.server.settings,
                        variant.summarize(base)) for name, variant in variants.items()]


def get_each_table(requests: Requests) -> list[Any]:
    return [table.get_rows(ids) for table, ids in requests]


def load_tables(deployment: Deployment, client: Any) -> None:
    """Gives each table its own range of IDs, and the table "combined" all of them."""
    all_ids = np.arange(TABLE_COUNT * max(deployment.environment.scale(ROWS_PER_TABLE), 1))
    ids_by_name = {f"feature{index:02}": ids
                   for index, ids in enumerate(np.split(all_ids, TABLE_COUNT))}
    requests = [(client.create_table(name, np.float32, DIMENSION), ids)
                for name, ids in {"combined": all_ids, **ids_by_name}.items()]
    client.put_rows((table, ids, create_rows(ids)) for table, ids in requests)
    client.get_rows(requests)  # Fills the caches.


def measure_multi_table(deployment: Deployment) -> Iterator[Measurement]:
    slotkv = import_client(deployment)
    with pin_this_thread(deployment.plan.generator_cpus):
        with slotkv.Client(deployment.server.address, timeout=60) as client:
            load_tables(deployment, client)
        for shape in SHAPES:
            yield from asyncio.run(measure_shape(deployment, slotkv, *shape))
