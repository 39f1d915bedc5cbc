"""slotkv table drop frees all of a table's space."""

import concurrent.futures
import threading

import numpy
import pytest

from harness.batch_proxy import open_batch_proxy
from harness.bulk import (ArrayFiles, get_error, import_arrays, import_client_package,
                          kill_process_when, list_tables, make_rows, read_values, start_cli)
from harness.catalog import FORGET_TABLE
from harness.programs import MIB, TIMEOUT_SECONDS, finish_process, wait_until


def read_rows(cluster):
    return {key: value for key, value in read_values(cluster).items() if key[0] >= 0x80}


def test_table_is_dropped_at_the_disk_limit(cluster, tmp_path):
    cluster.create(cores=1, disk=128 * MIB)
    cluster.wait_until_settled()
    ids = numpy.arange(40_000)
    files = ArrayFiles(tmp_path, "large").save_arrays(ids, numpy.zeros((len(ids), 4096), "int8"))
    assert "disk limit" in get_error(cluster, "import", "--table", "items", *files.flags)
    files.rows.unlink()
    cluster.run_cli("table", "drop", "items")
    assert (list_tables(cluster), read_rows(cluster)) == ({}, {})


def test_drop_marks_the_entry_before_it_deletes_rows(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    ids = numpy.arange(400)
    import_arrays(cluster, tmp_path, "items", ids, make_rows(len(ids), 1))
    kill_process_when(start_cli(cluster, "table", "drop", "items", "--max-rate=5"),
                      lambda: len(read_rows(cluster)) < len(ids))
    assert list_tables(cluster)["items"]["state"] == "dropping"


def test_drop_succeeds_although_its_last_request_fails(cluster, tmp_path):
    """After a failure, the operator's repetition could drop a new table of that name."""
    cluster.create()
    ids = numpy.arange(10)
    import_arrays(cluster, tmp_path, "items", ids, ids)
    with open_batch_proxy(cluster) as proxy:
        proxy.filter_write = lambda body: body[0] != FORGET_TABLE
        result = cluster.programs.run_command(
            "slotkv", "table", "drop", "items", "--timeout=10", "--seed", proxy.seed)
    assert b"deleted 10 rows" in result.stdout and "Repeat the drop only if" in result.stderr
    import_arrays(cluster, tmp_path, "items", ids, ids)
    assert "is kept" in get_error(cluster, "table", "drop", "items")
    assert len(read_rows(cluster)) == len(ids)


def test_put_that_arrives_after_a_drop_leaves_no_row(cluster):
    cluster.create()
    is_delayed, is_dropped = threading.Event(), threading.Event()

    def delay_write(body):
        is_delayed.set()
        return is_dropped.wait(TIMEOUT_SECONDS)

    slotkv = import_client_package()
    with (open_batch_proxy(cluster) as proxy, concurrent.futures.ThreadPoolExecutor() as executor,
          slotkv.Client(proxy.seed, password="", timeout=TIMEOUT_SECONDS) as client):
        table = client.create_table("items", "int8", 1)
        proxy.filter_write = delay_write
        put = executor.submit(table.put_rows, [1], [[1]])
        wait_until(is_delayed.is_set)
        cluster.run_cli("table", "drop", "items")
        is_dropped.set()
        with pytest.raises(slotkv.TableDroppedError):
            put.result()
    assert read_rows(cluster) == {}


def test_drop_fails_after_its_timeout_while_a_slot_is_unavailable(cluster, tmp_path):
    cluster.create(nodes=5, cores=1)
    cluster.wait_until_settled()
    ids = numpy.arange(400)
    import_arrays(cluster, tmp_path, "items", ids, ids)
    process = start_cli(cluster, "table", "drop", "items", "--max-rate=5", "--timeout=5")
    wait_until(lambda: len(read_rows(cluster)) < len(ids))
    cluster.kill_processes(3, 4)
    finish_process(process, expected_status=1)
    cluster.run_local("start")
    cluster.run_cli("table", "drop", "items")
    assert (list_tables(cluster), read_rows(cluster)) == ({}, {})
