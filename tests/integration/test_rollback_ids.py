"""A cluster that starts from a cold copy reuses no table ID and no writer token."""

import shutil

import numpy
import pytest

from harness.bulk import connect_native_client, import_client_package
from harness.catalog import begin_job, create_tables, encode_row_key, query_catalog

ETCD_INDEX = 3


def test_handle_and_token_of_a_discarded_history_reach_nothing(cluster, tmp_path):
    def restart_cluster():
        cluster.run_local("start")
        cluster.wait_until_settled()

    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        client.create_table("first", "int8", 1)
        cluster.kill_processes(0, 1, 2, ETCD_INDEX)
        cluster.programs.run_command("cp", "-a", cluster.directory, tmp_path / "copy")
        restart_cluster()
        lost_table = client.create_table("lost", "int8", 1)
        lost_token = begin_job(cluster, 1, "first")
        cluster.kill_processes(0, 1, 2, ETCD_INDEX)
        shutil.rmtree(cluster.directory)
        cluster.programs.run_command("cp", "-a", tmp_path / "copy", cluster.directory)
        restart_cluster()
        table = client.create_table("other", "int8", 1)
        assert table.version != lost_table.version
        assert abs(begin_job(cluster, 2, "first") - lost_token) > 1
        with pytest.raises(import_client_package().Error):
            lost_table.put_rows([1], numpy.ones((1, 1), "int8"), timeout=1)
        assert not table.get_rows([1])[1].any()


def test_restore_skips_the_ids_that_follow_those_of_its_dump(cluster, other_cluster, tmp_path):
    """`other_cluster` stands for a cold copy, whose IDs are far below the dump's."""
    cluster.create(cores=1)
    other_cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        client.create_table("saved", "int8", 1)
        cluster.run_cli("dump", tmp_path / "all.dump")
        saved_id = client.open_table("saved").version
    create_tables(other_cluster, ["first"])
    with connect_native_client(other_cluster) as client:
        client.drop_table("first")
        other_cluster.run_cli("restore", tmp_path / "all.dump")
        assert client.open_table("saved").version == saved_id
        assert client.create_table("other", "int8", 1).version > saved_id + 1


def test_restores_of_a_key_with_the_highest_table_id_skip_to_different_ids(cluster, other_cluster,
                                                                           tmp_path):
    cluster.create(cores=1)
    other_cluster.create(cores=1)
    cluster.connect_to_node().set(encode_row_key(2**41 - 1, 0), "ordinary")
    cluster.run_cli("dump", tmp_path / "all.dump")
    for target in cluster, other_cluster:
        target.run_cli("restore", tmp_path / "all.dump", "--merge")
    assert query_catalog(cluster).last_table_id != query_catalog(other_cluster).last_table_id


def test_second_restore_of_a_key_with_the_highest_table_id_still_skips_ids(cluster, other_cluster,
                                                                           tmp_path):
    max_requested_id, max_gap = (2**41 - 1) // 4 * 3, 2**20
    cluster.create(cores=1)
    other_cluster.create(cores=1)
    cluster.connect_to_node().set(encode_row_key(2**41 - 1, 0), "ordinary")
    cluster.run_cli("dump", tmp_path / "first.dump")
    cluster.run_cli("restore", tmp_path / "first.dump", "--merge")
    with connect_native_client(cluster) as client:
        saved_id = client.create_table("saved", "int8", 1).version
    assert saved_id + max_gap < max_requested_id
    cluster.run_cli("dump", tmp_path / "second.dump")
    other_cluster.run_cli("restore", tmp_path / "second.dump")
    assert query_catalog(other_cluster).last_table_id > saved_id
    with connect_native_client(other_cluster) as client:
        assert client.open_table("saved").version == saved_id
