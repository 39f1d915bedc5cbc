"""A handle of a discarded history does not reach the table that has got its ID."""

import pickle
import shutil

import numpy
import pytest

from harness.bulk import connect_native_client, import_client_package
from harness.catalog import ADD_TABLES, FINISH_JOB, begin_job, execute_command
from harness.programs import wait_until

ETCD_INDEX = 3


@pytest.mark.parametrize("name, dtype", [("other", "int8"), ("lost", "uint8")])
def test_handle_of_a_discarded_history_reaches_no_table_with_its_id(cluster, tmp_path, name, dtype):
    def create_table_after_gap(name, dtype):
        """Stands for two random gaps that end at the same ID."""
        cluster.run_local("start")
        token = begin_job(cluster, run_id=1)
        execute_command(cluster, ADD_TABLES, token, 0, first_table.version + 2**22)
        execute_command(cluster, FINISH_JOB, token, 0)
        with connect_native_client(cluster) as new_client:
            new_client.create_table(name, dtype, 1)
        return wait_until(lambda: client.open_table(name))

    slotkv = import_client_package()
    ids = numpy.arange(100)
    rows = numpy.ones((len(ids), 1), "int8")
    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        first_table = client.create_table("first", "int8", 1)
        cluster.kill_processes(0, 1, 2, ETCD_INDEX)
        cluster.programs.run_command("cp", "-a", cluster.directory, tmp_path / "copy")
        lost_table = create_table_after_gap("lost", "int8")
        lost_table.put_rows(ids, rows)
        cluster.kill_processes(0, 1, 2, ETCD_INDEX)
        shutil.rmtree(cluster.directory)
        (tmp_path / "copy").rename(cluster.directory)
        table = create_table_after_gap(name, dtype)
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
