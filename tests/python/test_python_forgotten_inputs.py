"""An input whose record the catalog has evicted is refused, and new inputs are not."""

import concurrent.futures

import numpy as np
import pytest

import slotkv
from harness.bulk import ArrayFiles, connect_native_client, get_error
from harness.catalog import BEGIN_JOB, FINISH_JOB, begin_job, execute_command, query_catalog

IDS = np.arange(3000)
RECORD_INPUT = 10
MAX_RECORD_COUNT_PER_NAME = 8192
THREAD_COUNT = 48


def make_rows(value, row_count=len(IDS)):
    return np.full((row_count, 1), value, np.int8)


def record_input(cluster, token, record_token, contents_id):
    execute_command(cluster, RECORD_INPUT, token, record_token, contents_id, 0, True, 0, 0, 0,
                    False, 0, node=contents_id % 3)


def test_forgotten_imports_revert_nothing(cluster, tmp_path):
    def make_command(value):
        files = ArrayFiles(tmp_path, str(value)).save_arrays(IDS, make_rows(value))
        return "import", "--table", "items", *files.flags

    def generate_batches(value):
        yield make_rows(value, 1000)
        raise ConnectionError

    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        table = client.create_table("items", "int8", 1)
        with pytest.raises(ConnectionError):
            client.import_batches("items", generate_batches(1))
        client.import_batches("items", [make_rows(2, 1000), make_rows(2, 2000)], restart=True)
        cluster.run_cli(*make_command(3))
        token = begin_job(cluster, 1, "items")
        with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
            list(pool.map(lambda index: record_input(cluster, token, 2**50 + index, index),
                          range(MAX_RECORD_COUNT_PER_NAME)))
        execute_command(cluster, FINISH_JOB, token, 0)
        cluster.run_local("stop")
        cluster.run_local("start")

        client.import_batches("items", [make_rows(4, 1000), make_rows(4, 2000)])
        cluster.run_cli(*make_command(5))
        assert "only a hash of its record" in get_error(cluster, *make_command(3))
        for batches in ([make_rows(1, 1000), make_rows(1, 2000)],
                        [make_rows(2, 1000), make_rows(2, 2000)]):
            with pytest.raises(slotkv.ImportFailedError, match="restart=True"):
                client.import_batches("items", batches)
        assert (table.get_rows(IDS)[0] == 5).all()
        cluster.run_cli(*make_command(3), "--restart")
        assert (table.get_rows(IDS)[0] == 3).all()


def test_forgotten_restores_revert_nothing(cluster, tmp_path):
    def record_restores(thread_index):
        for index in range(thread_index, MAX_RECORD_COUNT_PER_NAME, THREAD_COUNT):
            version = query_catalog(cluster, "other").version
            token = execute_command(cluster, BEGIN_JOB, False, f"tables other{thread_index}", 1,
                                    index + 1, version, 0, 0, False, 0, 1).token
            record_input(cluster, token, token, index)

    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        table = client.create_table("items", "int8", 1)
        for value in 1, 2:
            table.put_rows(IDS, make_rows(value))
            cluster.run_cli("dump", tmp_path / str(value), "--table", "items")
        cluster.run_cli("restore", tmp_path / "1")
        cluster.run_cli("table", "drop", "items", "--all-versions")
        client.create_table("items", "int8", 1).put_rows(IDS, make_rows(3))
        with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
            list(pool.map(record_restores, range(THREAD_COUNT)))
        assert "--restart" in get_error(cluster, "restore", tmp_path / "1")
        assert (client.open_table("items").get_rows(IDS)[0] == 3).all()
        cluster.run_cli("restore", tmp_path / "2")
        assert (client.open_table("items").get_rows(IDS)[0] == 2).all()
