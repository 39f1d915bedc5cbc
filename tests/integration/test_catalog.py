"""Every node has the table catalog, checks table requests and deletes dropped tables."""

import shutil

import numpy
import pytest
import redis.crc

from harness.bulk import connect_native_client, import_client_package, read_values
from harness.catalog import (
    CATALOG_UNAVAILABLE, CHANGE_CATALOG, DROP_TABLE, FORGET_TABLE, READ_CATALOG, RowStatus, State,
    begin_job, create_table, create_tables, encode_row_key, execute_command, get_rows, put_rows,
    read_tables, send_request
)
from harness.programs import KIB, wait_until
from harness.wire import ErrorCode, encode_frame, fetch_replicas, read_error

ETCD = 3


def start_with_rows(cluster, row_count=300, **settings):
    """Returns the ID and the keys of a new table."""
    cluster.create(**settings)
    cluster.wait_until_settled()
    table_id = create_table(cluster, "items")
    keys = [encode_row_key(table_id, row_id) for row_id in range(row_count)]
    wait_until(lambda: put_rows(cluster, keys) == {RowStatus.OK})
    return table_id, keys


def wait_until_dropped(cluster, node=0):
    wait_until(lambda: read_tables(cluster, "items", node)[0].state == State.DROPPED)


def test_late_put_leaves_no_row_behind_a_drop(cluster):
    table_id, keys = start_with_rows(cluster)
    other_key = encode_row_key(create_table(cluster, "other"), 0)
    wait_until(lambda: put_rows(cluster, [other_key]) == {RowStatus.OK})
    execute_command(cluster, DROP_TABLE, table_id, 0)
    assert get_rows(cluster, keys) == put_rows(cluster, keys) == {RowStatus.TABLE_DROPPED}
    wait_until_dropped(cluster)
    assert read_tables(cluster, "items")[0].deleted_row_count == len(keys)
    execute_command(cluster, FORGET_TABLE, table_id)
    assert create_table(cluster, "items") > table_id
    assert put_rows(cluster, keys) == {RowStatus.TABLE_DROPPED}
    assert list(read_values(cluster)) == [other_key]


def test_drop_continues_through_a_failover_and_a_cold_start(cluster):
    table_id, keys = start_with_rows(cluster, row_count=3000)
    execute_command(cluster, DROP_TABLE, table_id, 20)
    wait_until(lambda: len(read_values(cluster)) < len(keys))
    cluster.kill_processes(0, 1, 2, ETCD)
    cluster.run_local("start")
    cluster.wait_until_settled()
    assert read_tables(cluster)[0].state == State.DROPPING
    assert get_rows(cluster, keys) == {RowStatus.TABLE_DROPPED}

    execute_command(cluster, DROP_TABLE, table_id, 2000)
    controller = cluster.get_cluster_status()["controller"]
    cluster.kill_processes(controller)
    wait_until_dropped(cluster, node=(controller + 1) % 3)
    cluster.run_local("start")
    cluster.wait_until_settled()
    assert read_values(cluster) == {}
    cluster.run_cli("cluster", "verify")


def test_takeover_revokes_the_earlier_token(cluster):
    _, keys = start_with_rows(cluster)
    first_token = begin_job(cluster, 1, "items")
    wait_until(lambda: put_rows(cluster, keys, first_token) == {RowStatus.OK})
    second_token = begin_job(cluster, 2, "items")
    assert put_rows(cluster, keys, first_token) == {RowStatus.TOKEN_REVOKED}
    assert put_rows(cluster, keys, second_token) == {RowStatus.OK}
    assert put_rows(cluster, keys, second_token + 100) == {RowStatus.UNAVAILABLE}


def test_table_opens_without_etcd_and_one_slot(cluster):
    """The slot is the one that held the table's record in data format 3."""
    cluster.create(nodes=5, cores=1)
    cluster.wait_until_settled()
    ids = numpy.arange(100)
    with connect_native_client(cluster) as client:
        client.create_table("items", "int8", 1).put_rows(ids, numpy.ones((len(ids), 1), "int8"))
    with cluster.open_socket() as connection:
        replicas = fetch_replicas(connection)
    shard_key = b"slotkv:tables:%d" % (redis.crc.key_slot(b"items") % 1024)
    voters = replicas[redis.crc.key_slot(shard_key)]
    cluster.kill_processes(*voters[:2], 5)
    cluster.seed = cluster.get_address(voters[2])
    with connect_native_client(cluster) as client:
        table = client.open_table("items")
        with pytest.raises(import_client_package().Error) as error:
            table.get_rows(ids, timeout=2)
    [record] = read_tables(cluster, node=voters[2])
    is_healthy = [
        not set(replicas[redis.crc.key_slot(encode_row_key(record.id, row_id))]) & set(voters[:2])
        for row_id in range(len(ids))]
    assert error.value.partial_result[1].any() and error.value.partial_result[1][is_healthy].all()


def test_minority_refuses_to_read_the_catalog(cluster):
    start_with_rows(cluster)
    cluster.kill_processes(1, 2)
    reply = send_request(cluster, 0, READ_CATALOG, "items", 0, False, 0)
    assert (reply.status, reply.tables) == (CATALOG_UNAVAILABLE, [])


def test_thirty_thousand_tables_stay_out_of_the_slot_map(cluster):
    def get_map_bytes():
        return cluster.get_cluster_status()["control"]["map_bytes"]

    cluster.create()
    cluster.wait_until_settled()
    initial_map_bytes = get_map_bytes()
    names = [f"team-{index % 100}/model-{index}" for index in range(30_000)]
    create_tables(cluster, names)
    wait_until(lambda: get_map_bytes() < initial_map_bytes + 256)
    cluster.kill_processes(2)
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.run_local("start")
    assert [table.name for table in read_tables(cluster, node=2)] == names
    # The rejoin can leave 256 more ranges, each of which takes less than 48 bytes.
    wait_until(lambda: (control := cluster.get_cluster_status()["control"])["map_bytes"]
               < max(KIB, initial_map_bytes + 48 * min(control["range_count"], 256)))

    cluster.kill_processes(0, 1, 2, ETCD)
    cluster.run_local("start")
    assert {(table.name, table.state) for table in read_tables(cluster)} == {
        (name, State.LIVE) for name in names}


def test_tables_wait_for_a_lost_catalog_file(cluster):
    _, keys = start_with_rows(cluster)
    create_table(cluster, "other")
    cluster.run_local("stop")
    paths = [cluster.get_data_directory(node) / "table_catalog" for node in range(3)]
    backups = [path.rename(path.parent.with_name("backup")) for path in paths]
    cluster.run_local("start")
    cluster.wait_until_settled()
    wait_until(lambda: "no node has version" in "".join(cluster.read_node_logs().values()))
    assert get_rows(cluster, keys) == {RowStatus.UNAVAILABLE}

    cluster.kill_processes(1)
    backups[1].rename(paths[1])
    cluster.run_local("start")
    wait_until(lambda: get_rows(cluster, keys) == {RowStatus.OK})


def test_forced_recovery_continues_from_the_newest_catalog(cluster):
    table_id, keys = start_with_rows(cluster)
    create_table(cluster, "other")
    cluster.kill_processes(0)
    lost_ids = [create_table(cluster, f"lost-{index}", node=1) for index in range(2)]
    cluster.kill_processes(1, 2)
    for node in (1, 2):
        shutil.rmtree(cluster.get_data_directory(node))
    for node in range(3):
        cluster.run_local("start-node", "--node", node)
    wait_until(lambda: "no node has version" in "".join(cluster.read_node_logs().values()))
    wait_until(cluster.are_all_nodes_up)
    cluster.run_cli("cluster", "force-recover", "--accept-data-loss", "--stopped-nodes", "0,1,2")
    assert read_tables(cluster)[0].id == table_id
    assert create_table(cluster, "new") > max(lost_ids)
    wait_until(lambda: get_rows(cluster, keys) == {RowStatus.OK})


def test_invalid_catalog_frames_are_refused(cluster):
    cluster.create()
    with cluster.open_socket() as connection:
        reader = connection.makefile("rb")
        for frame, expected_code in [
            (encode_frame(READ_CATALOG), ErrorCode.MALFORMED),
            (encode_frame(READ_CATALOG, bytes(4), flags=2), ErrorCode.MALFORMED),
            (encode_frame(CHANGE_CATALOG, bytes([99, 0])), ErrorCode.MALFORMED),
            (encode_frame(CHANGE_CATALOG, bytes(17 * KIB)), ErrorCode.LIMIT_EXCEEDED),
        ]:
            connection.sendall(frame)
            assert read_error(reader)[0] == expected_code
