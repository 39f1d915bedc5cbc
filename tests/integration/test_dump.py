"""slotkv dump and restore, and the bulk commands through failovers and migrations."""

import itertools
import json
import threading

import numpy
import redis.crc

from harness.batch_proxy import open_batch_proxy
from harness.bulk import (ArrayFiles, export_table, get_error, get_write_position,
                          import_arrays, kill_process_when, list_tables, make_rows, read_values,
                          start_cli, write_values)
from harness.dump import read_records, read_synced_bytes
from harness.programs import (MAX_KEY_BYTES, MAX_VALUE_BYTES, TIMEOUT_SECONDS, finish_process,
                              wait_until)

HEADER_BYTES = 32


def create_clusters(source, target):
    source.create()
    target.create(nodes=4, cores=1)
    source.wait_until_settled()
    target.wait_until_settled()


def list_unfinished_slots(checkpoint_path):
    if not checkpoint_path.exists():
        return []
    cursors = json.loads(checkpoint_path.read_text())["checkpoint"]["scan"]["cursors"]
    return [cursor["slot"] for cursor in cursors]


def find_leader(cluster, slot):
    return cluster.list_leaders()[slot]


def test_dump_restores_into_a_cluster_of_another_size(cluster, other_cluster, tmp_path):
    create_clusters(cluster, other_cluster)
    ids, rows = numpy.arange(2000), make_rows(2000, 8)
    import_arrays(cluster, tmp_path, "items", ids, rows)
    write_values(cluster, {b"": b"", b"k" * MAX_KEY_BYTES: b"\xff" * MAX_VALUE_BYTES})
    write_values(cluster, {b"{tag}%d" % index: b"%d" % index * 50 for index in range(3000)})
    expiring_keys = [b"ttl", b"a long key with a time to live"]
    write_values(cluster, dict.fromkeys(expiring_keys, b"value"), pxat=4 * 10**12)
    expected_values = read_values(cluster)
    write_values(cluster, {b"expires before the restore": b""}, px=2000)
    path = tmp_path / "all.dump"
    cluster.run_cli("dump", path)
    assert "pass --overwrite" in get_error(cluster, "dump", path)
    assert "has the table items" in get_error(cluster, "restore", "--merge", path)
    wait_until(lambda: not cluster.connect_to_cluster().exists(b"expires before the restore"))

    write_values(other_cluster, {b"earlier": b"kept"})
    assert "not empty" in get_error(other_cluster, "restore", path)
    kill_process_when(start_cli(other_cluster, "restore", path, "--merge", "--max-rate=100"),
                      lambda: get_write_position(other_cluster) > 0)
    assert "Resuming after" in other_cluster.run_cli("restore", path).stderr
    assert read_values(other_cluster) == expected_values | {b"earlier": b"kept"}
    client = other_cluster.connect_to_cluster()
    assert [client.ttl(key) > 10**9 for key in expiring_keys] == [True, True]
    assert client.ttl(b"{tag}1") == -1
    assert list_tables(other_cluster) == list_tables(cluster)
    export_table(other_cluster, tmp_path, "items").assert_contents(ids, rows)


def test_damaged_dump_is_refused_before_any_write(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    values = {b"key %d" % index: b"value" for index in range(100)}
    write_values(cluster, values)
    path = tmp_path / "all.dump"
    cluster.run_cli("dump", tmp_path / "other.dump")
    cluster.run_cli("dump", path)
    dump, other_dump = path.read_bytes(), (tmp_path / "other.dump").read_bytes()
    assert b"has 100 records" in cluster.run_cli("restore", "--check", path).stdout
    cluster.connect_to_cluster().delete(*values)

    def flip_bit(offset):
        return dump[:offset] + bytes([dump[offset] ^ 1]) + dump[offset + 1:]

    first_block_end = HEADER_BYTES + 16 + int.from_bytes(dump[36:40], "little")
    for contents, expected_error in [
        (b"", "is truncated"),
        (dump[:20], "is truncated"),
        (dump[:first_block_end], "is truncated"),
        (dump[:-1], "is truncated"),
        (dump + b"\n", "bytes follow its end"),
        (flip_bit(0), "not a slotkv dump"),
        (flip_bit(16), "header has a wrong checksum"),
        (flip_bit(first_block_end - 1), "block at byte 32 has a wrong checksum"),
        (flip_bit(len(dump) - 1), "wrong checksum"),
        (dump[:HEADER_BYTES] + dump[first_block_end:], "wrong checksum"),
        (dump[:first_block_end] + other_dump[first_block_end:], "wrong checksum"),
    ]:
        path.write_bytes(contents)
        assert expected_error in get_error(cluster, "restore", path)
    assert read_values(cluster) == {}
    path.write_bytes(dump)
    cluster.run_cli("restore", path)
    assert read_values(cluster) == values


def test_dump_under_writes_has_a_value_from_its_duration_for_each_key(
        cluster, other_cluster, tmp_path):
    create_clusters(cluster, other_cluster)
    keys = [b"{%d}%d" % (index % 40, index) + b"-" * (index % 3 * 8) for index in range(2000)]
    stable_keys, updated_keys, deleted_keys, churning_keys = (keys[part::4] for part in range(4))

    def write_version(keys, version):
        write_values(cluster, {key: b"%8d" % version * 100 + key for key in keys})

    write_version(keys, 0)
    write_version(stable_keys + updated_keys, 1)
    cluster.connect_to_cluster().delete(*deleted_keys, *churning_keys)
    path = tmp_path / "all.dump"
    process = start_cli(cluster, "dump", path, "--max-rate=500")
    for last_version in itertools.count(2):
        write_version(updated_keys + churning_keys, last_version)
        cluster.connect_to_cluster().delete(*churning_keys)
        if process.poll() is not None:
            break
    finish_process(process)
    other_cluster.run_cli("restore", path)
    values = read_values(other_cluster)
    assert {*stable_keys, *updated_keys} <= set(values) <= set(keys) - set(deleted_keys)
    versions = {key: int(value[:8]) for key, value in values.items()}
    assert all(values[key] == b"%8d" % versions[key] * 100 + key for key in values)
    assert {versions[key] for key in stable_keys} == {1}
    assert all(1 <= versions[key] <= last_version for key in updated_keys)
    assert all(2 <= versions.get(key, 2) <= last_version for key in churning_keys)


def import_rows_of_few_slots(cluster, directory):
    """Creates a table whose slots take several pages each. Returns its IDs and rows."""
    import_arrays(cluster, directory, "items", numpy.array([0]), make_rows(1, 8192))
    first_key, = cluster.connect_to_cluster().scan_iter(match=b"[\x80-\xff]*")

    # The row keys of docs/formats/tables.md, for IDs below 2^32.
    mixed_ids = numpy.arange(2**19, dtype="uint64") * numpy.uint64(0x9E3779B97F4A7C15)
    mixed_ids ^= mixed_ids >> numpy.uint64(32)
    shifts = numpy.arange(63, -1, -7).astype("uint64")
    digits = (mixed_ids[:, None] >> shifts).astype("uint8") | 0x80
    slots = numpy.array([redis.crc.key_slot(first_key[:6] + row.tobytes()) for row in digits])
    ids = numpy.union1d([0], numpy.flatnonzero(slots % 1024 == 0))
    rows = make_rows(len(ids), 8192)
    import_arrays(cluster, directory, "items", ids, rows)
    keys = cluster.connect_to_cluster().scan_iter(match=first_key[:6] + b"*", count=1000)
    assert len(set(map(redis.crc.key_slot, keys))) <= 17, "the format of row keys has changed"
    return ids, rows


def test_slots_that_restart_on_another_node_have_each_row_once(cluster, other_cluster, tmp_path):
    create_clusters(cluster, other_cluster)
    ids, rows = import_rows_of_few_slots(cluster, tmp_path)
    files = ArrayFiles(tmp_path, "resumed")
    path = tmp_path / "all.dump"
    export, dump = ["export", "--table", "items", *files.flags], ["dump", path]
    kill_process_when(start_cli(cluster, *export, "--max-rate=30"),
                      lambda: list_unfinished_slots(files.checkpoint))
    # A dump begins with slot 0, whose rows take about 30 s at this rate.
    kill_process_when(start_cli(cluster, *dump, "--max-rate=1"),
                      lambda: read_synced_bytes(tmp_path / "all.dump.checkpoint") > rows[0].nbytes)
    for slot in {list_unfinished_slots(files.checkpoint)[0], 0}:
        target = (find_leader(cluster, slot) + 1) % 3
        cluster.run_cli("cluster", "move-slots", "--slots", slot, "--to", target)
    for command in (export, dump):
        assert "Resuming after" in cluster.run_cli(*command, "--resume").stderr
    files.assert_contents(ids, rows)
    assert read_records(path)[2], "no slot has restarted"
    other_cluster.run_cli("restore", path)
    export_table(other_cluster, tmp_path, "items").assert_contents(ids, rows)


def test_import_and_export_continue_through_a_migration_and_a_failover(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    ids, rows = import_rows_of_few_slots(cluster, tmp_path)
    input_files = ArrayFiles(tmp_path, "new").save_arrays(ids, rows)
    output_files = ArrayFiles(tmp_path, "faulted")
    cluster.run_local("add-node")
    processes = [
        start_cli(cluster, "import", "--table", "new", *input_files.flags, "--max-rate=100"),
        start_cli(cluster, "export", "--table", "items", *output_files.flags, "--max-rate=100")]
    wait_until(output_files.checkpoint.exists)
    cluster.run_cli("cluster", "rebalance", "--no-wait")
    cluster.kill_processes(1)
    for process in processes:
        finish_process(process)
    output_files.assert_contents(ids, rows)
    export_table(cluster, tmp_path, "new").assert_contents(ids, rows)


def test_resumed_restore_is_complete_after_every_listed_table_was_dropped(
        cluster, other_cluster, tmp_path):
    create_clusters(cluster, other_cluster)
    ids, rows = numpy.arange(400), make_rows(400, 8)
    # The catalog keys of so many tables lie all over the dump.
    names = [f"items{index}" for index in range(8)]
    for name in names:
        import_arrays(cluster, tmp_path, name, ids, rows)
    path = tmp_path / "all.dump"
    cluster.run_cli("dump", path)
    kill_process_when(start_cli(other_cluster, "restore", path, "--max-rate=500"),
                      lambda: get_write_position(other_cluster) > len(names) * len(ids) / 2)
    for process in [start_cli(other_cluster, "table", "drop", name)
                    for name in list_tables(other_cluster)]:
        finish_process(process)
    assert "Resuming after" not in other_cluster.run_cli("restore", path).stderr
    # The dropped IDs are not reused, so the keys differ from the source's.
    assert len(read_values(other_cluster)) == len(read_values(cluster))
    assert list_tables(other_cluster) == list_tables(cluster)
    for name in names:
        export_table(other_cluster, tmp_path, name).assert_contents(ids, rows)


def test_resumed_restore_does_not_replace_a_new_table(cluster, other_cluster, tmp_path):
    create_clusters(cluster, other_cluster)
    ids, rows = numpy.arange(2000), make_rows(2000, 8)
    import_arrays(cluster, tmp_path, "items", ids, rows)
    path = tmp_path / "all.dump"
    cluster.run_cli("dump", path)
    kill_process_when(start_cli(other_cluster, "restore", path, "--max-rate=100"),
                      lambda: get_write_position(other_cluster) > 0)
    assert "being written by another command" in get_error(
        other_cluster, "import", "--table", "items", *ArrayFiles(tmp_path, "input").flags)
    other_cluster.run_cli("table", "drop", "items")
    import_arrays(other_cluster, tmp_path, "items", ids + 5000, rows)
    assert "has the table items" in get_error(other_cluster, "restore", path)
    export_table(other_cluster, tmp_path, "items").assert_contents(ids + 5000, rows)


def test_import_continues_if_its_seed_fails_before_the_first_row(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    ids, rows = numpy.arange(100), make_rows(100, 8)
    files = ArrayFiles(tmp_path, "input").save_arrays(ids, rows)
    has_read_catalog, is_seed_killed = threading.Event(), threading.Event()

    def delay_write(body):
        has_read_catalog.set()
        return is_seed_killed.wait(TIMEOUT_SECONDS)

    with open_batch_proxy(cluster) as proxy:
        proxy.filter_write = delay_write
        process = cluster.programs.start_process(
            "slotkv", "import", "--table", "items", *files.flags, "--seed", proxy.seed)
        wait_until(has_read_catalog.is_set)
        cluster.kill_processes(0)
        is_seed_killed.set()
        finish_process(process)
    cluster.seed = cluster.get_address(1)
    export_table(cluster, tmp_path, "items").assert_contents(ids, rows)
