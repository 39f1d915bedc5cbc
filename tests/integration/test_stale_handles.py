"""A handle of a discarded history does not reach the table that has got its ID."""

import pickle
import shutil

import numpy
import pytest

from harness.bulk import connect_native_client, import_client_package
from harness.catalog import ADD_TABLES, FINISH_JOB, begin_job, execute_command

ETCD_INDEX = 3


def save_cluster(cluster, path):
    cluster.kill_processes(0, 1, 2, ETCD_INDEX)
    cluster.programs.run_command("cp", "-a", cluster.directory, path)


def restore_cluster(cluster, path):
    cluster.kill_processes(0, 1, 2, ETCD_INDEX)
    shutil.rmtree(cluster.directory)
    path.rename(cluster.directory)


def start_with_fixed_gap(cluster, first_id):
    """Stands for random gaps that end at the same ID."""
    cluster.run_local("start")
    token = begin_job(cluster, run_id=1)
    execute_command(cluster, ADD_TABLES, token, 0, first_id + 2**22)
    execute_command(cluster, FINISH_JOB, token, 0)


@pytest.mark.parametrize("name, dtype", [("other", "int8"), ("lost", "uint8")])
def test_handle_of_a_discarded_history_reaches_no_table_with_its_id(cluster, tmp_path, name, dtype):
    slotkv = import_client_package()
    ids = numpy.arange(100)
    rows = numpy.ones((len(ids), 1), "int8")
    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        first_table = client.create_table("first", "int8", 1)
        save_cluster(cluster, tmp_path / "copy")
        start_with_fixed_gap(cluster, first_table.version)
        lost_table = client.create_table("lost", "int8", 1)
        lost_table.put_rows(ids, rows)
        restore_cluster(cluster, tmp_path / "copy")
        start_with_fixed_gap(cluster, first_table.version)
        table = client.create_table(name, dtype, 1)
        assert table.version == lost_table.version
        cursor = client.take_cut()
        table.put_rows(ids, numpy.full_like(rows, 7, dtype))
        for call in (lambda: lost_table.put_rows(ids, rows),
                     lambda: lost_table.add_rows(ids, rows),
                     lambda: lost_table.delete_rows(ids),
                     lambda: lost_table.get_rows(ids),
                     lambda: pickle.loads(pickle.dumps(lost_table)).get_rows(ids),
                     lambda: list(lost_table.scan_rows()),
                     lambda: list(lost_table.read_changes(cursor))):
            with pytest.raises(slotkv.TableDroppedError):
                call()
        with pytest.raises(slotkv.TableDroppedError) as caught:
            client.put_rows([(first_table, ids, rows), (lost_table, ids, rows),
                             (first_table, ids + len(ids), rows)])
        assert caught.value.statuses.tolist() == list(numpy.repeat(
            [slotkv.Status.OK, slotkv.Status.TABLE_DROPPED, slotkv.Status.OK], len(ids)))
        with pytest.raises(ValueError, match="two different tables"):
            client.add_rows([(table, ids, rows.astype(dtype)), (lost_table, ids, rows)])
        assert first_table.get_rows(numpy.arange(2 * len(ids)))[1].all()
        assert (table.get_rows(ids)[0] == 7).all()


def test_first_publication_of_a_discarded_version_publishes_no_other_table(cluster, tmp_path):
    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        first_id = client.create_table("first", "int8", 1).version
        save_cluster(cluster, tmp_path / "copy")
        start_with_fixed_gap(cluster, first_id)
        lost_version = client.create_version("lost", "int8", 1)
        restore_cluster(cluster, tmp_path / "copy")
        start_with_fixed_gap(cluster, first_id)
        assert client.create_version("other", "int8", 1).version == lost_version.version
        with pytest.raises(import_client_package().TableNotFoundError):
            client.publish([lost_version])
        assert [table.name for table in client.list_tables()] == ["first"]
