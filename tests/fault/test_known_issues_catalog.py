"""Open bugs of the table catalog. Each test shows one, and is expected to fail."""

import concurrent.futures
import contextlib
import time

import numpy

from harness.bulk import (ArrayFiles, connect_native_client, get_write_position,
                          import_client_package, kill_process_when, list_tables, make_rows,
                          start_cli)
from harness.catalog import RowStatus, encode_row_key, put_rows
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import wait_until

ETCD = 3


@mark_known_bug("the repetition of a finished drop by name equals a first drop of the new table")
def test_blind_repetition_of_a_drop_keeps_a_new_table(cluster):
    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        client.create_table("items", "int8", 1)
        cluster.run_cli("table", "drop", "items")
        client.create_table("items", "int8", 1)
        start_cli(cluster, "table", "drop", "items").communicate()
    tables = list_tables(cluster)
    with expect_known_bug():
        assert "items" in tables


@mark_known_bug("a repetition with other IDs and other paths equals another part of the table")
def test_repetition_with_regenerated_ids_finishes_the_table(cluster, tmp_path):
    def make_command(name, first_id):
        files = ArrayFiles(tmp_path, name).save_arrays(range(first_id, 3000),
                                                       make_rows(3000 - first_id, 4))
        return "import", "--table", "items", *files.flags

    cluster.create(cores=1)
    kill_process_when(start_cli(cluster, *make_command("first", 1), "--max-rate=100"),
                      lambda: get_write_position(cluster) > 0)
    cluster.run_cli(*make_command("second", 0))
    state = list_tables(cluster)["items"]["state"]
    with expect_known_bug():
        assert state == "live"


@mark_known_bug("an iterator of over 16 MiB is read once, so only an empty table proves it safe")
def test_long_iterators_can_be_imported_again_after_a_drop(cluster):
    def import_part(first_id):
        batches = iter([numpy.ones((17, 2**17), "float64")])
        client.import_batches("items", batches, first_id=first_id)

    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        import_part(0)
        import_part(100)
        client.drop_table("items")
        import_part(0)
        with expect_known_bug(import_client_package().ImportFailedError, "created and written"):
            import_part(100)


@mark_known_bug("without etcd, a freeze ends only once every node that is not marked down agrees")
def test_freeze_ends_if_a_node_fails_after_etcd(cluster):
    cluster.create(cores=1)
    cluster.wait_until_settled()
    etcd, node = cluster.get_processes(ETCD, 2)

    def write_to_frozen_table():
        """Pauses etcd and a node in a publication. Returns False if that has outrun the pause."""
        cluster.wait_until_settled()
        table = client.open_table("items")
        keys = [encode_row_key(table.version, 0)]
        wait_until(lambda: put_rows(cluster, keys) == {RowStatus.OK})
        publication = executor.submit(client.publish, [client.create_version("items", "int8", 1)])
        while not publication.done() and put_rows(cluster, keys) == {RowStatus.OK}:
            pass
        etcd.suspend()
        is_frozen = False
        try:
            time.sleep(0.1)  # For a reply that etcd has already sent.
            # The pause often misses the freeze. With a paused node, each miss would take 12 s.
            if put_rows(cluster, keys) == {RowStatus.UNAVAILABLE}:
                node.suspend()
                # Some of these rows are in slots that still have their leader and a follower.
                table.put_rows(range(100), numpy.ones((100, 1), "int8"), timeout=12)
        except slotkv.RequestError as error:
            statuses = set(error.statuses)
            is_frozen = slotkv.Status.TABLE_REPLACED not in statuses and not publication.done()
        finally:
            etcd.resume()
            node.resume()
        with contextlib.suppress(TimeoutError):  # It is aborted if its barrier was incomplete.
            publication.result()
        return is_frozen and statuses

    slotkv = import_client_package()
    with (connect_native_client(cluster) as client,
          concurrent.futures.ThreadPoolExecutor() as executor):
        client.create_table("items", "int8", 1)
        statuses = wait_until(write_to_frozen_table)
    with expect_known_bug():
        assert slotkv.Status.OK in statuses
