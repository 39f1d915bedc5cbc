"""Times each call of the Python client from one thread, beside the C++ client and redis-py.

Rows and values have 512 bytes and are chosen uniformly. Only the calls are timed; every answer to a
Python get is checked. Prints the median and the range of the repeats, in microseconds per call.
"""

import argparse
import asyncio
import inspect
import statistics
import subprocess
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import redis.cluster
from numpy.typing import NDArray

import slotkv

ROW_COUNT = 200_000
DIMENSION = 128
RANDOM = np.random.default_rng()
Ids = NDArray[np.int64]


def create_rows(ids: Ids) -> NDArray[np.float32]:
    return np.repeat(ids.astype(np.float32), DIMENSION).reshape(-1, DIMENSION)


def create_keys(ids: Ids, prefix: bytes = b"get") -> list[bytes]:
    return [b"%s:%012d" % (prefix, row_id) for row_id in ids.tolist()]


def create_pairs(ids: Ids, prefix: bytes = b"put") -> dict[bytes, bytes]:
    return dict(zip(create_keys(ids, prefix), map(bytes, create_rows(ids))))


def convert_values(values: Any) -> NDArray[np.float32]:
    data = values if isinstance(values, bytes) else b"".join(values)
    return np.frombuffer(data, np.float32).reshape(-1, DIMENSION)


# For each operation: the arguments for some IDs, and the rows in its result if it is a get.
OPERATIONS: dict[str, tuple[Callable[[Ids], tuple[Any, ...]], Callable[[Any], Any] | None]] = {
    "get_rows": (lambda ids: (ids,), lambda result: result[0]),
    "put_rows": (lambda ids: (ids, create_rows(ids)), None),
    "delete_rows": (lambda ids: (ids,), None),
    "get": (lambda ids: tuple(create_keys(ids)), convert_values),
    "put": (lambda ids: create_pairs(ids).popitem(), None),
    "delete": (lambda ids: tuple(create_keys(ids, b"put")), None),
    "get_many": (lambda ids: (create_keys(ids),), convert_values),
    "put_many": (lambda ids: (create_pairs(ids),), None),
    "delete_many": (lambda ids: (create_keys(ids, b"put"),), None),
}
REDIS_METHODS = {"get": "get", "put": "set", "delete": "delete"}


async def time_calls(function: Any, operation: str, size: int, duration: float) -> float:
    create_arguments, get_rows = OPERATIONS[operation]
    elapsed, call_count = 0.0, 0
    while elapsed < duration:
        ids = RANDOM.integers(ROW_COUNT, size=size)
        arguments = create_arguments(ids)
        start_time = time.perf_counter()
        result = function(*arguments)
        if inspect.iscoroutine(result):
            result = await result
        elapsed += time.perf_counter() - start_time
        call_count += 1
        assert get_rows is None or np.array_equal(get_rows(result)[:, -1], ids)
    return elapsed / call_count


def get_redis_function(redis_client: Any, operation: str) -> Any:
    """Batches use one pipeline, since its round trips to the nodes overlap."""
    if operation in REDIS_METHODS:
        return getattr(redis_client, REDIS_METHODS[operation])

    def run_pipeline(items: Any) -> Any:
        pipeline = redis_client.pipeline()
        add_command = getattr(pipeline, REDIS_METHODS[operation.removesuffix("_many")])
        for key in items:
            add_command(key, items[key]) if isinstance(items, dict) else add_command(key)
        return pipeline.execute()

    return run_pipeline


async def run_case(arguments: argparse.Namespace, operation: str, size: int) -> None:
    client, async_client = slotkv.Client(arguments.seed), slotkv.AsyncClient(arguments.seed)
    table_name = "benchmark.get" if operation == "get_rows" else "benchmark.put"
    if operation.endswith("_rows"):
        functions = {"blocking": getattr(client.open_table(table_name), operation),
                     "asyncio": getattr(await async_client.open_table(table_name), operation)}
    else:
        host, port = arguments.seed.rsplit(":", 1)
        redis_client: Any = redis.cluster.RedisCluster(host, int(port))
        functions = {"blocking": getattr(client, operation),
                     "asyncio": getattr(async_client, operation),
                     "redis-py": get_redis_function(redis_client, operation)}
    timings: dict[str, list[float]] = {}
    for _ in range(1 + arguments.repeats):  # The first is a warm-up.
        for name, function in functions.items():
            seconds = await time_calls(function, operation, size, arguments.seconds)
            timings.setdefault(name, []).append(seconds * 1e6)
        if operation in ("get_rows", "put_rows"):
            command = [arguments.cpp_baseline, arguments.seed, table_name, operation[:3], size,
                       ROW_COUNT, arguments.seconds]
            output = subprocess.check_output(list(map(str, command)))
            timings.setdefault("C++", []).append(float(output) * 1e6)
    print(f"{operation:11} {size:6}", *(
        f"{name} {statistics.median(values):.0f} ({min(values):.0f}-{max(values):.0f})"
        for name, (_, *values) in timings.items()
    ), sep="  ", flush=True)


def load_rows(seed: str) -> None:
    with slotkv.Client(seed) as client:
        client.create_table("benchmark.put", np.float32, DIMENSION)
        table = client.create_table("benchmark.get", np.float32, DIMENSION)
        for ids in np.split(np.arange(ROW_COUNT), 20):
            table.put_rows(ids, create_rows(ids))
            client.put_many(create_pairs(ids, b"get"))
            table.get_rows(ids)  # Reads fill the nodes' caches.
            client.get_many(create_keys(ids))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("operations", nargs="+", choices=["load", *OPERATIONS])
    parser.add_argument("--seed", default="127.0.0.1:7000")
    parser.add_argument("--sizes", type=int, nargs="+", default=[1, 100, 1000, 50000])
    parser.add_argument("--seconds", type=float, default=0.3, help="of calls in each repeat")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--cpp-baseline", default="build/release/bin/slotkv-table-baseline")
    arguments = parser.parse_args()
    for operation in arguments.operations:
        if operation == "load":
            load_rows(arguments.seed)
            continue
        for size in [1] if operation in REDIS_METHODS else arguments.sizes:
            asyncio.run(run_case(arguments, operation, size))


if __name__ == "__main__":
    main()
