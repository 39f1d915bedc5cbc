"""Open bugs of the table catalog. Each test shows one, and is expected to fail."""

import contextlib

import numpy
import redis

from harness.bulk import (ArrayFiles, connect_native_client, get_write_position,
                          import_client_package, kill_process_when, list_tables, make_rows,
                          start_cli)
from harness.catalog import encode_row_key
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import TIMEOUT_SECONDS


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


@mark_known_bug("a node authorizes a key by the catalog that it has on arrival", strict=False)
def test_key_pattern_reaches_no_row_through_an_outdated_node(cluster, tmp_path):
    (tmp_path / "team").write_text("team s3cr3t")
    path = tmp_path / "credentials.toml"
    path.write_text('[team]\npassword_file = "team"\nread_keys = ["*"]\n')
    cluster.programs.environment["SLOTKV_PASSWORD"] = "admin s3cr3t"
    cluster.create(cores=1, memory="128MiB", server_option=f"credentials-file={path}")
    cluster.wait_until_settled()
    team_client = cluster.connect_to_node(2, password="team s3cr3t")
    connection = team_client.connection_pool.get_connection("GET")
    [node] = cluster.get_processes(2)
    node.suspend()
    try:
        with import_client_package().Client(cluster.seed, password="admin s3cr3t",
                                            timeout=TIMEOUT_SECONDS) as client:
            table = client.create_table("items", "float32", 4)
            table.put_rows([0], make_rows(1, 4))
        connection.send_command("GET", encode_row_key(table.version, 0))
    finally:
        node.resume()
    with contextlib.suppress(redis.RedisError), expect_known_bug():
        assert connection.read_response() is None


@mark_known_bug("batches of over 16 MiB are read once, so only an empty table proves them harmless")
def test_long_parts_can_be_imported_again_after_a_drop(cluster):
    def import_part(first_id):
        client.import_batches("items", [numpy.ones((17, 2**17), "float64")], first_id=first_id)

    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        import_part(0)
        import_part(100)
        client.drop_table("items")
        import_part(0)
        with expect_known_bug(import_client_package().ImportFailedError, "created and written"):
            import_part(100)


@mark_known_bug("a run that has read only a prefix of its successor's batches equals a new input")
def test_repeated_batches_keep_a_successor_that_began_with_their_sent_rows(cluster):
    def generate_batches(last_value):
        yield numpy.zeros((1000, 1), "int8")
        if last_value is None:
            raise ConnectionError
        yield numpy.full((1, 1), last_value, "int8")

    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        with contextlib.suppress(ConnectionError):
            client.import_batches("items", generate_batches(None), max_rate=10_000)
        table = client.import_batches("items", generate_batches(2))
        with contextlib.suppress(import_client_package().ImportFailedError):
            client.import_batches("items", generate_batches(1))
        rows, _ = table.get_rows([1000])
    with expect_known_bug():
        assert rows[0, 0] == 2
