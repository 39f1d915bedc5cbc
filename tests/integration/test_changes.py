"""Cuts and change streams under writes and faults, and with the read-only password."""

import concurrent.futures
import threading

import numpy
import pytest

from harness.bulk import connect_native_client, import_client_package


def apply_changes(table, rows, since, until=None):
    """Updates `rows`, an array by ID, and returns the last cursor."""
    for batch in table.read_changes(since, until):
        rows[batch.ids] = batch.rows
    return batch.cursor


def test_each_cut_is_a_prefix_of_sequential_writes_through_a_kill(cluster):
    cluster.create()
    rows = numpy.zeros((16, 1), "int64")
    is_stopped = threading.Event()
    acknowledged_step = 0

    def write_steps(table):
        nonlocal acknowledged_step
        while not is_stopped.is_set():
            step = acknowledged_step + 1
            table.put_rows([step % len(rows)], numpy.array([[step]]))
            acknowledged_step = step

    def check_cuts(cursor):
        for _ in range(3):
            min_step = acknowledged_step
            cut = client.take_cut()
            max_step = acknowledged_step + 1
            cursor = apply_changes(table, rows, cursor, cut)
            step = rows.max()
            assert min_step <= step <= max_step
            assert sorted(rows.flat) == [max(step - age, 0) for age in reversed(range(len(rows)))]
        return cursor

    with connect_native_client(cluster) as client, concurrent.futures.ThreadPoolExecutor() as pool:
        table = client.create_table("steps", "int64", 1)
        cursor = client.take_cut()
        writer = pool.submit(write_steps, table)
        try:
            cursor = check_cuts(cursor)
            cluster.kill_processes(1)
            cursor = check_cuts(cursor)
            cluster.run_local("start-node", "--node", "1")
            cluster.run_cli("cluster", "wait-healthy")
            check_cuts(cursor)
        finally:
            is_stopped.set()
        writer.result()


def test_reads_more_changes_than_a_node_retains_with_the_read_only_password(cluster, tmp_path):
    password_file = tmp_path / "read-only-password"
    password_file.write_text("ranker 5521\n")
    cluster.programs.environment["SLOTKV_PASSWORD"] = "trainer 8830"
    cluster.create(memory="64MiB", cores=1,
                   server_option=f"read-only-password-file={password_file}")
    slotkv = import_client_package()
    ids = numpy.arange(20_000)
    with (slotkv.Client(cluster.seed, password="trainer 8830", timeout=120) as trainer,
          slotkv.Client(cluster.seed, password="ranker 5521", timeout=120) as ranker):
        table = trainer.create_table("items", "int64", 1)
        cursor = ranker.take_cut()
        cuts = []
        for step in range(5):
            table.put_rows(ids, ids[:, None] + step)
            cuts.append(ranker.take_cut())
        rows = numpy.zeros((len(ids), 1), "int64")
        for step, cut in enumerate(cuts):
            cursor = apply_changes(ranker.open_table("items"), rows, cursor, cut)
            assert numpy.array_equal(rows, ids[:, None] + step)


def test_reads_changes_that_precede_the_copy_of_the_new_leader(cluster):
    cluster.create(cores=1)
    ids = numpy.arange(2000)
    with connect_native_client(cluster) as client:
        table = client.create_table("items", "int64", 1)
        cursor = client.take_cut()
        for step in range(3):
            table.put_rows(ids, ids[:, None] + step)
        cluster.run_local("add-node")
        cluster.run_cli("cluster", "move-slots", "--slots=0-999", "--to=3")
        rows = numpy.zeros((len(ids), 1), "int64")
        apply_changes(table, rows, cursor, client.take_cut())
        assert numpy.array_equal(rows, ids[:, None] + 2)


def test_a_cursor_expires_once_the_log_is_cleaned(cluster):
    cluster.create(disk="64MiB", cores=1)
    with connect_native_client(cluster) as client:
        table = client.create_table("items", "uint8", 50_000)
        cursor = client.take_cut()
        for _ in range(20):
            table.put_rows(range(100), numpy.zeros((100, 50_000), "uint8"))
        with pytest.raises(import_client_package().CursorExpiredError):
            for _ in table.read_changes(cursor):
                pass
