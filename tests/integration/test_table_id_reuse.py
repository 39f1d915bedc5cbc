"""A new table is empty, also if the cluster has row keys that belong to no table."""

import numpy
import pytest

from harness.bulk import connect_native_client
from harness.catalog import put_orphaned_rows

IDS = numpy.arange(100)
ROWS = numpy.ones((len(IDS), 4), "int8")


@pytest.mark.parametrize("has_orphaned_rows", [False, True])
def test_table_that_is_created_after_a_restore_is_empty(
        cluster, other_cluster, tmp_path, has_orphaned_rows):
    cluster.create(cores=1)
    other_cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        client.create_table("kept", "int8", 4)
        client.create_table("dropped", "int8", 4).put_rows(IDS, ROWS)
        items = dict(client.scan())
        client.drop_table("dropped")
        if has_orphaned_rows:  # As the late puts of a killed client of 0.3.0 have left them.
            put_orphaned_rows(cluster, items)
    cluster.run_cli("dump", tmp_path / "dump")
    other_cluster.run_cli("restore", tmp_path / "dump")
    with connect_native_client(other_cluster) as client:
        _, found = client.create_table("new", "int8", 4).get_rows(IDS)
    assert found.sum() == 0


def test_table_that_is_created_after_a_copy_of_all_keys_is_empty(cluster, other_cluster):
    cluster.create(cores=1)
    other_cluster.create(cores=1)
    with connect_native_client(cluster) as source, connect_native_client(other_cluster) as target:
        source.create_table("items", "int8", 4).put_rows(IDS, ROWS)
        target.put_many(dict(source.scan()))
        _, found = target.create_table("users", "int8", 4).get_rows(IDS)
    assert found.sum() == 0
