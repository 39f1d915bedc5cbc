"""The disk space of a dump that waits for its cut."""

import concurrent.futures
import itertools

import numpy as np
import pytest
import slotkv
from harness.programs import wait_until

ROW_BYTES = 64 * 1024
HOT_IDS = np.arange(32)
MAX_STEP_COUNT = 64  # They write over 512 MiB.


def write_until_compactions(table, spool_paths):
    """Overwrites HOT_IDS, and adds and deletes other rows, until each spool has lost over half of
    its size. Returns the final rows by ID.
    """
    rows = {}
    sizes = {path: [path.stat().st_size] for path in spool_paths}
    for step in range(MAX_STEP_COUNT):
        ids = [*HOT_IDS, 1000 + step]
        for value in (-3, -2, -1, step):
            table.put_rows(ids, np.full((len(ids), ROW_BYTES), value, np.int8))
        rows |= dict.fromkeys(ids, step)
        if step % 2 == 1:
            table.delete_rows([999 + step])
            del rows[999 + step]
        for path, series in sizes.items():
            wait_until(lambda: path.stat().st_size != series[-1])
            series.append(path.stat().st_size)
        if all(any(size < previous_size / 2 for previous_size, size in itertools.pairwise(series))
               for series in sizes.values()):
            return rows
    pytest.fail(f"the spools have grown to {[series[-1] for series in sizes.values()]} bytes")


def check_restored_rows(client, table_name, path, rows):
    client.drop_table(table_name)
    slotkv.restore(client, path, tables=[table_name])
    ids = [*HOT_IDS, *range(1000, 1000 + MAX_STEP_COUNT)]
    restored_rows, found = client.open_table(table_name).get_rows(ids)
    assert {row_id: set(row) for row_id, row, is_found in zip(ids, restored_rows, found)
            if is_found} == {row_id: {step} for row_id, step in rows.items()}


@pytest.mark.parametrize("part_count", [1, 2])
def test_spool_does_not_keep_overwritten_rows(client, table_name, tmp_path, part_count):
    table = client.create_table(table_name, "int8", ROW_BYTES)
    path = tmp_path / "dump"
    spool_paths = [tmp_path / "dump.spool", tmp_path / "dump.part1.spool"][:part_count]
    with (concurrent.futures.ThreadPoolExecutor() as pool,
          slotkv.start_dump(client, path, tables=[table_name], part_count=part_count) as dump):
        other_parts = [pool.submit(slotkv.dump, client, path, tables=[table_name], part=(index, 2))
                       for index in range(1, part_count)]
        wait_until(dump.is_ready)
        rows = write_until_compactions(table, spool_paths)
        dump.take_cut()
        table.put_rows(HOT_IDS, np.full((len(HOT_IDS), ROW_BYTES), -1, np.int8))
        dump.wait()
        for part in other_parts:
            part.result()
    assert len(list(tmp_path.iterdir())) == part_count
    check_restored_rows(client, table_name, path, rows)


def test_dump_resumes_from_a_compacted_spool(client, table_name, tmp_path, caplog):
    table = client.create_table(table_name, "int8", ROW_BYTES)
    path = tmp_path / "dump"
    with slotkv.start_dump(client, path, tables=[table_name]) as dump:
        wait_until(dump.is_ready)
        rows = write_until_compactions(table, [tmp_path / "dump.spool"])
    with caplog.at_level("INFO"):
        slotkv.dump(client, path, tables=[table_name], resume=True)
    assert "Resuming after" in caplog.text
    check_restored_rows(client, table_name, path, rows)
