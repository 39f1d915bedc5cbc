"""The tables of a dump are whole, and a restore reuses no table ID and deletes nothing."""

import time

import numpy
import pytest

from harness.bulk import (ArrayFiles, connect_native_client, continue_process, export_table,
                          get_error, get_write_position, import_arrays, import_client_package,
                          kill_process_when, list_tables, make_rows, pause_process_when,
                          read_values, start_cli, write_values)
from harness.catalog import create_tables, put_orphaned_rows, read_tables
from harness.programs import finish_process, wait_until
from test_wall_clock import CLOCK_LIBRARY_SOURCE

IDS = numpy.arange(3000)
ROWS = make_rows(len(IDS), 4)


@pytest.fixture(autouse=True)
def create_cluster(cluster):
    cluster.create()
    cluster.wait_until_settled()


def count_rows(cluster):
    return sum(not key.startswith(b"slotkv:") for key in read_values(cluster))


def delete_keys_of_killed_restore(client, keys):
    def delete_and_check():
        client.delete_many(keys)
        time.sleep(1)  # A batch that the process had sent can commit after the deletes.
        return not any(client.get_many(keys))

    wait_until(delete_and_check)


def test_nothing_of_a_dropped_table_applies_to_the_restored_one(cluster, tmp_path):
    path = tmp_path / "all.dump"
    import_arrays(cluster, tmp_path, "items", IDS, ROWS)
    cluster.run_cli("dump", path)
    import_arrays(cluster, tmp_path, "items", IDS, ROWS + 1)
    output_files = ArrayFiles(tmp_path, "resumed")
    export = ["export", "--table", "items", *output_files.flags]
    kill_process_when(start_cli(cluster, *export, "--max-rate=50"), output_files.checkpoint.exists)
    input_files = ArrayFiles(tmp_path, "newer").save_arrays(IDS, ROWS + 2)
    newer_import = ["import", "--table", "items", *input_files.flags]
    kill_process_when(start_cli(cluster, *newer_import, "--max-rate=50"),
                      lambda: get_write_position(cluster) > 0)
    with connect_native_client(cluster) as client:
        old_table = client.open_table("items")
        drop = pause_process_when(start_cli(cluster, "table", "drop", "items", "--max-rate=100"),
                                  lambda: list_tables(cluster)["items"]["state"] == "dropping")
        cluster.run_cli("table", "drop", "items")
        cluster.run_cli("restore", path)
        with pytest.raises(import_client_package().TableDroppedError):
            old_table.put_rows(IDS, ROWS + 3)
    continue_process(drop)
    cluster.run_cli(*export, "--resume")
    output_files.assert_contents(IDS, ROWS)
    assert "--restart" in get_error(cluster, *newer_import)
    with connect_native_client(cluster) as client:
        client.open_table("items").delete_rows(IDS)
    cluster.run_cli(*newer_import)
    export_table(cluster, tmp_path, "items").assert_contents(IDS, ROWS + 2)


def test_table_of_another_cluster_with_an_equal_id_is_another_table(
        cluster, other_cluster, tmp_path):
    other_cluster.create()
    path = tmp_path / "all.dump"
    import_arrays(cluster, tmp_path, "items", IDS, ROWS)
    cluster.run_cli("dump", path)
    with connect_native_client(other_cluster) as client:
        other_cluster.run_cli("restore", path)  # An empty cluster keeps the dump's IDs.
        old_table = client.open_table("items")
        assert read_tables(other_cluster)[0].id == read_tables(cluster)[0].id
        client.drop_table("items")
        other_cluster.run_cli("restore", path)
        with pytest.raises(import_client_package().TableDroppedError):
            old_table.put_rows(IDS, ROWS + 1)
    export_table(other_cluster, tmp_path, "items").assert_contents(IDS, ROWS)


def test_rows_of_an_aborted_restore_are_listed_dropped_and_never_adopted(
        cluster, other_cluster, tmp_path):
    other_cluster.create()
    old_path, new_path = tmp_path / "old.dump", tmp_path / "new.dump"
    import_arrays(cluster, tmp_path, "items", IDS, ROWS)
    cluster.run_cli("dump", old_path)
    old_rows = {key: value for key, value in read_values(cluster).items() if key[0] >= 0x80}
    with connect_native_client(cluster) as client:
        client.open_table("items").delete_rows(IDS[1:])
    cluster.run_cli("dump", new_path)
    kill_process_when(start_cli(other_cluster, "restore", old_path, "--max-rate=50"),
                      lambda: get_write_position(other_cluster) > 0)
    assert list_tables(other_cluster)["items"]["state"] == "importing"
    assert "has the table items" in get_error(other_cluster, "restore", new_path, "--merge")
    other_cluster.run_cli("table", "drop", "items")
    assert count_rows(other_cluster) == 0
    write_values(other_cluster, {b"key": b"value"})
    assert "not empty" in get_error(other_cluster, "restore", old_path)

    # An aborted restore of release 0.2.0 leaves rows, and no catalog.
    with connect_native_client(other_cluster) as client:
        client.delete_many(list(client.scan_keys()))
    put_orphaned_rows(other_cluster, old_rows)
    other_cluster.run_cli("restore", new_path, "--merge")
    export_table(other_cluster, tmp_path, "items").assert_contents(IDS[:1], ROWS[:1])


def test_dump_has_the_tables_of_its_cut(cluster, other_cluster, tmp_path):
    other_cluster.create()
    path = tmp_path / "all.dump"
    for name in ("kept", "dropped", "replaced"):
        import_arrays(cluster, tmp_path, name, IDS, ROWS)
    # It has the form of a row key, and is no row.
    binary_key = b"\x81" * 6 + b"\x80" * 10
    write_values(cluster, {binary_key: b"value"})
    kill_process_when(start_cli(cluster, "dump", path, "--max-rate=100"),
                      (tmp_path / "all.dump.checkpoint").exists)
    for drop in [start_cli(cluster, "table", "drop", name) for name in ("dropped", "replaced")]:
        finish_process(drop)
    for name in ("created", "replaced"):
        import_arrays(cluster, tmp_path, name, IDS, ROWS + 1)
    assert "Resuming after" in cluster.run_cli("dump", path, "--resume").stderr
    other_cluster.run_cli("restore", path)
    expected_rows = {"created": ROWS + 1, "kept": ROWS, "replaced": ROWS + 1}
    assert list(list_tables(other_cluster)) == list(expected_rows)
    for name, rows in expected_rows.items():
        export_table(other_cluster, tmp_path, name).assert_contents(IDS, rows)
    assert count_rows(other_cluster) == 3 * len(IDS) + 1
    assert read_values(other_cluster)[binary_key] == b"value"


def test_merge_keeps_the_keys_whose_records_have_expired(cluster, tmp_path):
    path = tmp_path / "all.dump"
    client = cluster.connect_to_cluster()

    def dump_expiring_keys():
        write_values(cluster, dict.fromkeys([b"rewritten", b"absent"], b"old"), px=3000)
        return b"Dumped 2 records" in cluster.run_cli("dump", path, "--overwrite").stdout

    wait_until(dump_expiring_keys)
    wait_until(lambda: not client.exists(b"rewritten") and not client.exists(b"absent"))
    client.set(b"rewritten", b"new")
    assert "2 records have expired" in cluster.run_cli("restore", path, "--merge").stderr
    assert read_values(cluster) == {b"rewritten": b"new"}


def test_largest_time_to_live_survives_a_restore(cluster, tmp_path):
    client = cluster.connect_to_cluster()
    client.set(b"key", b"value", px=2**56 - 1)
    node = client.get_redis_connection(client.get_node_from_key(b"key"))
    expiry_time = node.execute_command("PEXPIRETIME", b"key")
    cluster.run_cli("dump", tmp_path / "all.dump")
    client.delete(b"key")
    cluster.run_cli("restore", tmp_path / "all.dump")
    assert node.execute_command("PEXPIRETIME", b"key") == expiry_time


def test_restore_after_an_abandoned_one_starts_from_the_beginning(cluster, tmp_path):
    path = tmp_path / "all.dump"
    import_arrays(cluster, tmp_path, "items", IDS, ROWS)
    write_values(cluster, {b"key": b"value"})
    cluster.run_cli("dump", path)
    cluster.run_cli("table", "drop", "items")
    cluster.run_cli("del", "key")
    kill_process_when(start_cli(cluster, "restore", path, "--max-rate=50"),
                      lambda: get_write_position(cluster) > len(IDS))
    cluster.run_cli("table", "drop", "items")
    for flags in ([], ["--restart"]):
        assert "not empty" in get_error(cluster, "restore", path, *flags)
    cluster.run_cli("del", "key")
    cluster.run_cli("restore", path)
    assert cluster.run_cli("get", "key").stdout == b"value"
    export_table(cluster, tmp_path, "items").assert_contents(IDS, ROWS)


def test_restore_that_is_abandoned_in_its_first_batches_starts_from_the_beginning(
        cluster, tmp_path):
    path = tmp_path / "all.dump"
    values = {b"key:%d" % index: b"value" for index in range(100)}
    with connect_native_client(cluster) as client:
        client.put_many(values)
        cluster.run_cli("dump", path)
        client.delete_many(values)
        kill_process_when(start_cli(cluster, "restore", path, "--max-rate=1"),
                          lambda: any(client.get_many(values)))
        delete_keys_of_killed_restore(client, values)
    cluster.run_cli("restore", path)
    assert read_values(cluster) == values


@pytest.mark.parametrize("ttl", [None, 86400])
def test_merge_does_not_resume_after_its_keys_were_deleted(cluster, tmp_path, ttl):
    path = tmp_path / "all.dump"
    values = {b"key:%d" % index: b"value" for index in range(1000)}
    with connect_native_client(cluster) as client:
        client.put_many(values, ttl=ttl)
        cluster.run_cli("dump", path)
        client.delete_many(values)
        client.put(b"other", b"value")
        kill_process_when(start_cli(cluster, "restore", "--merge", path, "--max-rate=20"),
                          lambda: get_write_position(cluster) > 0)
        delete_keys_of_killed_restore(client, values)
    assert "pass --restart" in get_error(cluster, "restore", "--merge", path)
    cluster.run_cli("restore", "--merge", "--restart", path)
    assert read_values(cluster) == values | {b"other": b"value"}


def test_restore_resumes_after_one_of_its_tables_was_dropped(
        cluster, other_cluster, tmp_path):
    other_cluster.create()
    other_cluster.wait_until_settled()
    path = tmp_path / "all.dump"
    for name in ("kept", "dropped"):
        import_arrays(cluster, tmp_path, name, IDS, ROWS)
    write_values(cluster, {b"key": b"value"})
    cluster.run_cli("dump", path)
    kill_process_when(start_cli(other_cluster, "restore", path, "--max-rate=50"),
                      lambda: get_write_position(other_cluster) > 2 * len(IDS))
    other_cluster.run_cli("table", "drop", "dropped")
    other_cluster.run_cli("del", "key")
    assert "pass --restart" in get_error(other_cluster, "restore", path)
    write_values(other_cluster, {b"key": b"newer"})
    assert "Resuming after" in other_cluster.run_cli("restore", path).stderr
    assert other_cluster.run_cli("get", "key").stdout == b"newer"
    for name in ("kept", "dropped"):
        export_table(other_cluster, tmp_path, name).assert_contents(IDS, ROWS)


def test_merge_on_a_machine_whose_clock_is_ahead_writes_the_live_records(cluster, tmp_path):
    path = tmp_path / "all.dump"
    write_values(cluster, {b"key": b"dumped"}, ex=3600)
    cluster.run_cli("dump", path)
    write_values(cluster, {b"key": b"replaced"})
    library_path = tmp_path / "clock.so"
    cluster.programs.run_command("cc", "-shared", "-fPIC", "-DOFFSET_SECONDS=7200", "-o",
                                 library_path, "-x", "c", "-", stdin=CLOCK_LIBRARY_SOURCE)
    cluster.run_cli("restore", "--merge", path, environment={"LD_PRELOAD": str(library_path)})
    assert read_values(cluster) == {b"key": b"dumped"}


def test_dump_and_restore_carry_30000_tables(cluster, other_cluster, tmp_path):
    other_cluster.create()
    names = [f"table{index}" for index in range(30_000)]
    create_tables(cluster, names)
    import_arrays(cluster, tmp_path, names[-1], IDS, IDS.astype("int8"))
    cluster.run_cli("dump", tmp_path / "all.dump")
    other_cluster.run_cli("restore", tmp_path / "all.dump")
    assert list_tables(other_cluster) == dict.fromkeys(
        names, {"dtype": "int8", "dimension": 1, "state": "live"})
    export_table(other_cluster, tmp_path, names[-1]).assert_contents(
        IDS, IDS.astype("int8")[:, None])
