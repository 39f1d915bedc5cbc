"""Helpers for the tests of scans and of the bulk commands."""

import importlib
import json
import signal
import threading
import time

import numpy

from harness.programs import TIMEOUT_SECONDS, finish_process, wait_until

CHECKPOINT_PATTERN = "slotkv:checkpoint:*"


class ArrayFiles:
    """The paths of a pair of .npy files, and the flags that name them."""

    def __init__(self, directory, name):
        self.ids = directory / f"{name} ids.npy"
        self.rows = directory / f"{name} rows.npy"
        self.checkpoint = directory / f"{self.rows.name}.checkpoint"
        self.flags = ["--ids", self.ids, "--rows", self.rows]

    def save_arrays(self, ids, rows):
        numpy.save(self.ids, ids)
        numpy.save(self.rows, rows)
        return self

    def assert_contents(self, expected_ids, expected_rows):
        """Compares the files bit for bit with the expected arrays, in any order of rows."""
        ids, rows = numpy.load(self.ids), numpy.load(self.rows)
        order, expected_order = numpy.argsort(ids), numpy.argsort(expected_ids)
        assert ids[order].tolist() == expected_ids[expected_order].tolist()
        assert rows.shape == expected_rows.shape
        assert rows.dtype == expected_rows.dtype.newbyteorder("<")
        assert rows[order].tobytes() == expected_rows[expected_order].astype(rows.dtype).tobytes()


def import_client_package():
    """The sanitizer builds collect every test module, and do not build this package."""
    return importlib.import_module("slotkv")


def connect_native_client(cluster):
    return import_client_package().Client(cluster.seed, password="", timeout=TIMEOUT_SECONDS)


def make_rows(row_count, dimension, dtype="float32", seed=0):
    return numpy.random.default_rng(seed).uniform(0, 100, (row_count, dimension)).astype(dtype)


def import_arrays(cluster, directory, table, ids, rows):
    files = ArrayFiles(directory, "input").save_arrays(ids, rows)
    return cluster.run_cli("import", "--table", table, *files.flags)


def export_table(cluster, directory, table, *flags):
    files = ArrayFiles(directory, "output")
    cluster.run_cli("export", "--table", table, "--overwrite", *files.flags, *flags)
    return files


def list_tables(cluster):
    tables = json.loads(cluster.run_cli("table", "list", "--json").stdout)["tables"]
    return {table.pop("name"): table for table in tables}


def write_values(cluster, values, **options):
    pipeline = cluster.connect_to_cluster().pipeline()
    for key, value in values.items():
        pipeline.set(key, value, **options)
    assert all(pipeline.execute())


def read_values(cluster):
    """Returns every key of the cluster with its value."""
    client = cluster.connect_to_cluster()
    keys = list(client.scan_iter(count=1000))
    pipeline = client.pipeline()
    for key in keys:
        pipeline.get(key)
    return dict(zip(keys, pipeline.execute()))


def start_cli(cluster, *arguments):
    return cluster.programs.start_process("slotkv", *arguments, "--seed", cluster.seed)


def kill_process_when(process, condition):
    """Sends SIGKILL once `condition` holds, which must be before `process` ends."""
    wait_until(lambda: process.poll() is not None or condition())
    assert process.poll() is None, process.communicate()
    process.kill()
    process.communicate()


def pause_process_when(process, condition):
    """Sends SIGSTOP once `condition` holds, which must be before `process` ends."""
    wait_until(lambda: process.poll() is not None or condition())
    assert process.poll() is None, process.communicate()
    process.send_signal(signal.SIGSTOP)
    return process


def pause_with_unwritten_batches(cluster, *command):
    """Returns a paused import or restore whose client will send batches again when it continues."""
    process = start_cli(cluster, *command, "--max-rate=400")
    wait_until(lambda: get_write_position(cluster) > 0)
    cluster.kill_processes(1, 2)
    time.sleep(0.5)  # For the command to submit batches, which cannot commit.
    process.send_signal(signal.SIGSTOP)
    cluster.run_local("start")
    return process


def start_through_proxy(cluster, proxy, *command):
    """Returns a slow import or restore that has written something. A pause causes no timeout."""
    process = cluster.programs.start_process(
        "slotkv", *command, "--max-rate=400", "--timeout=3600", "--seed", proxy.seed)
    wait_until(lambda: get_write_position(cluster) > 0)
    return process


def pause_with_dropped_write(cluster, proxy, key_prefix, *command):
    """Returns a paused import or restore that will retry a write which no node has received."""
    process = start_through_proxy(cluster, proxy, *command)
    is_paused = threading.Event()

    def pause_at_write(body):
        if key_prefix not in body or is_paused.is_set():
            return True
        process.send_signal(signal.SIGSTOP)
        is_paused.set()
        return False

    proxy.filter_write = pause_at_write
    wait_until(is_paused.is_set)
    return process


def continue_process(process, **expectations):
    """Sends SIGCONT. See finish_process()."""
    process.send_signal(signal.SIGCONT)
    return finish_process(process, **expectations)


def get_error(cluster, *arguments):
    return cluster.run_cli(*arguments, expected_status=1).stderr


def get_write_position(cluster):
    """Returns how far the only import or restore has come, by its checkpoint."""
    client = cluster.connect_to_cluster()
    keys = list(client.scan_iter(match=CHECKPOINT_PATTERN, count=1000))
    return json.loads(client.get(keys[0]))["written_position"] if keys else 0
