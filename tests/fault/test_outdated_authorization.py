"""A key pattern reaches no row of a table that the node did not know when it authorized the key."""

import contextlib
import itertools

import numpy
import pytest
import redis
from redis.crc import key_slot

from harness.bulk import connect_native_client, import_client_package
from harness.catalog import encode_row_key
from harness.programs import TIMEOUT_SECONDS, wait_until

ADMIN_PASSWORD, TEAM_PASSWORD = "admin s3cr3t", "team s3cr3t"
IDS = range(48)
ROWS = numpy.full((len(IDS), 4), ord("r"), "int8")


def connect_client(cluster, password):
    return import_client_package().Client(cluster.seed, password=password, timeout=TIMEOUT_SECONDS)


def create_cluster(cluster, directory, cores):
    (directory / "team").write_text(TEAM_PASSWORD)
    path = directory / "credentials.toml"
    path.write_text('[team]\npassword_file = "team"\nwrite_keys = ["*"]\nwrite = ["own"]\n')
    cluster.programs.environment["SLOTKV_PASSWORD"] = ADMIN_PASSWORD
    cluster.create(cores=cores, memory="128MiB", server_option=f"credentials-file={path}")
    cluster.wait_until_settled()


def open_connection(cluster, node):
    return cluster.connect_to_node(node, password=TEAM_PASSWORD).connection_pool.get_connection("")


def test_key_pattern_reaches_no_row_through_an_outdated_node(cluster, tmp_path):
    create_cluster(cluster, tmp_path, cores=1)
    connections = [open_connection(cluster, 2) for _ in IDS]
    [node] = cluster.get_processes(2)
    with connect_client(cluster, ADMIN_PASSWORD) as client:
        node.suspend()
        try:
            table = client.create_table("items", "int8", 4)
            table.put_rows(IDS, ROWS)
            for row_id, connection in enumerate(connections):
                name, *arguments = [["GET"], ["SET", "team"], ["DEL"], ["GETDEL"]][row_id % 4]
                connection.send_command(name, encode_row_key(table.version, row_id), *arguments)
        finally:
            node.resume()
        for connection in connections:
            with pytest.raises(redis.ResponseError):
                connection.read_response()
        numpy.testing.assert_array_equal(table.get_rows(IDS)[0], ROWS)


@pytest.mark.parametrize("cores", [1, 2])
def test_unread_command_reaches_no_row_of_a_table_that_is_restored(cluster, other_cluster, tmp_path,
                                                                   cores):
    other_cluster.create(cores=1)
    with connect_native_client(other_cluster) as client:
        table = client.create_table("items", "int8", 4)
        table.put_rows(IDS, ROWS)
    other_cluster.run_cli("dump", tmp_path / "all.dump")
    create_cluster(cluster, tmp_path, cores)
    cluster.connect_to_node(password=TEAM_PASSWORD).set("padding", bytes(2**18))
    # Each node either leads the row's slot, or forwards its read.
    connections = [open_connection(cluster, node) for node in range(3)]
    for connection in connections:
        connection.send_command("MGET", *["padding"] * 200, encode_row_key(table.version, 0))
        assert connection.can_read(timeout=TIMEOUT_SECONDS)
    cluster.run_cli("restore", tmp_path / "all.dump", "--merge")
    with connect_client(cluster, ADMIN_PASSWORD) as client:
        assert client.open_table("items").version == table.version
    for connection in connections:
        with contextlib.suppress(redis.ConnectionError):  # An error ends a reply that has begun.
            assert connection.read_response()[-1] is None


def test_key_pattern_still_reaches_ordinary_keys_of_that_form(cluster, tmp_path):
    create_cluster(cluster, tmp_path, cores=2)
    keys = [encode_row_key(2**40, row_id) for row_id in IDS]
    with connect_client(cluster, TEAM_PASSWORD) as client:
        client.put_many({key: key for key in keys})
        assert client.get_many([*keys, "absent"]) == [*keys, None]
        for node in range(3):
            team_client = cluster.connect_to_node(node, password=TEAM_PASSWORD)
            assert team_client.mget(keys) == keys
            pipeline = team_client.pipeline(transaction=False)
            for key in keys:
                pipeline.getdel(key).exists(key).set(key, key).get("absent").get(key)
            assert pipeline.execute() == [reply for key in keys
                                          for reply in (key, 0, True, None, key)]


def test_command_has_both_a_permitted_row_and_such_a_key(cluster, tmp_path):
    def knows_table(team_client):
        with contextlib.suppress(redis.ResponseError):
            return team_client.execute_command("SLOTKV", "GETROWS", "own", 0)

    create_cluster(cluster, tmp_path, cores=1)
    with connect_client(cluster, ADMIN_PASSWORD) as client:
        row_key = encode_row_key(client.create_table("own", "int8", 4).version, 0)
    keys = (encode_row_key(2**40, row_id) for row_id in itertools.count())
    key = next(key for key in keys if key_slot(key) == key_slot(row_key))
    for node in range(3):
        team_client = cluster.connect_to_node(node, password=TEAM_PASSWORD)
        wait_until(lambda: knows_table(team_client))
        team_client.mset({row_key: b"row%d" % node, key: b"key"})
        assert team_client.mget(row_key, key) == [b"row%d" % node, b"key"]
