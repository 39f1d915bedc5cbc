"""Times versions, imports and the PyTorch module. Usage: versions.py SEED DIRECTORY CASE..."""

import sys
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

import slotkv

DIMENSION = 128
ROW_COUNT = 500_000
RANDOM = np.random.default_rng(0)


def report_durations(label: str, call: Callable[[], object], call_count: int = 3) -> None:
    durations_ms = []
    for _ in range(call_count):
        start_time = time.perf_counter()
        call()
        durations_ms.append(1000 * (time.perf_counter() - start_time))
    print(f"{label}: min, p50, p99, max", np.percentile(durations_ms, [0, 50, 99, 100]).round(2),
          "ms", flush=True)


def measure_catalog(client: slotkv.Client, directory: Path) -> None:
    report_durations("create_version", lambda: client.create_version("empty", "int8", 1), 10)
    for table_count in (1, 26):
        names = [f"table{index}" for index in range(table_count)]
        models = [[client.create_version(name, "int8", 1) for name in names] for _ in range(2)] * 5
        report_durations(f"publish {table_count}", lambda: client.publish(models.pop()), 10)
        report_durations(f"open_tables {table_count}", lambda: client.open_tables(names), 100)


def measure_imports(client: slotkv.Client, directory: Path) -> None:
    import pyarrow.parquet
    import safetensors.numpy

    for row_count in (1000, 100_000):
        rows = RANDOM.random((row_count, DIMENSION), np.float32)
        np.savez(directory / "rows.npz", rows=rows)
        safetensors.numpy.save_file({"rows": rows}, directory / "rows.safetensors")
        column = pyarrow.FixedSizeListArray.from_arrays(rows.ravel(), DIMENSION)
        pyarrow.parquet.write_table(pyarrow.table({"rows": column}), directory / "rows.parquet")
        for name in ("npz", "safetensors", "parquet"):
            batches = getattr(slotkv, f"read_{name}")(directory / f"rows.{name}", "rows")
            report_durations(f"{name} {row_count}",
                             lambda: client.import_batches("file", batches, restart=True))


def measure_switch(client: slotkv.Client, directory: Path) -> None:
    """Needs nodes whose caches are smaller than ROW_COUNT rows."""
    rows = RANDOM.random((ROW_COUNT, DIMENSION), np.float32)
    versions = [client.import_batches("model", [rows], new_version=True) for _ in range(2)]
    for should_warm in [False, True] * 3:
        hot_ids = RANDOM.choice(ROW_COUNT, 20_000)  # New ones, which neither version has cached.
        client.publish(versions[:1])
        for _ in range(2):
            versions[0].get_rows(np.arange(ROW_COUNT).repeat(2))

        def rank_items(table: slotkv.Table) -> Callable[[], object]:
            return lambda: table.get_rows(hot_ids[RANDOM.zipf(1.05, 100) % len(hot_ids)])

        report_durations("first requests", rank_items(versions[0]), 3000)
        report_durations("before the switch", rank_items(versions[0]), 500)
        if should_warm:
            report_durations("warming", lambda: print(client.warm_version(versions[1])), 1)
        client.publish(versions[1:])
        report_durations(f"after the switch, {should_warm=}", rank_items(versions[1]), 500)


def measure_training(client: slotkv.Client, directory: Path) -> None:
    import torch

    from slotkv.torch import EmbeddingBag

    torch.set_num_threads(1)
    tables = [client.create_version("bag", "float32", 32, optimizer=slotkv.Sgd()) for _ in range(8)]
    modules = [EmbeddingBag(table, learning_rate=0.1) for table in tables]
    for id_count, should_prefetch in [(16, False), (16, True), (2048, False), (2048, True)] * 2:
        inputs = list(torch.from_numpy(RANDOM.zipf(1.05, (31, id_count, 1)) % ROW_COUNT))

        def take_step() -> None:
            ids = inputs.pop()
            loss = torch.stack([module(ids).sum() for module in modules]).sum()
            for module in modules if should_prefetch else ():
                module.prefetch(inputs[-1])
            loss.backward()

        report_durations(f"step of 8 x {id_count} IDs, {should_prefetch=}", take_step, 30)


if __name__ == "__main__":
    for case in sys.argv[3:]:
        globals()[f"measure_{case}"](slotkv.Client(sys.argv[1], timeout=60), Path(sys.argv[2]))
