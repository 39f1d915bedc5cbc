"""slotkv table drop frees all of a table's space."""

import numpy
import redis.crc

from harness.bulk import (ArrayFiles, connect_native_client, continue_process, export_table,
                          get_error, get_write_position, import_arrays, kill_process_when,
                          list_tables, make_rows, pause_process_when, read_values, start_cli)
from harness.programs import MIB


def get_shard_key(name):
    return b"slotkv:tables:%d" % (redis.crc.key_slot(name) % 1024)


def read_rows(cluster):
    return {key: value for key, value in read_values(cluster).items() if key[0] >= 0x80}


def test_table_is_dropped_at_the_disk_limit(cluster, tmp_path):
    cluster.create(cores=1, disk=128 * MIB)
    cluster.wait_until_settled()
    ids = numpy.arange(40_000)
    files = ArrayFiles(tmp_path, "large").save_arrays(ids, numpy.zeros((len(ids), 4096), "int8"))
    assert "disk limit" in get_error(cluster, "import", "--table", "items", *files.flags)
    files.rows.unlink()
    cluster.run_cli("table", "drop", "items")
    assert (list_tables(cluster), read_rows(cluster)) == ({}, {})


def test_drop_marks_the_entry_before_it_deletes_rows(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    ids = numpy.arange(400)
    import_arrays(cluster, tmp_path, "items", ids, make_rows(len(ids), 1))
    shard_key = get_shard_key(b"items")
    client = cluster.connect_to_cluster()
    table_id = int(client.get(shard_key).split()[-2])
    kill_process_when(start_cli(cluster, "table", "drop", "items", "--max-rate=5"),
                      lambda: len(read_rows(cluster)) < len(ids))
    assert client.get(shard_key).endswith(b" %d dropped" % (table_id + 2**43))


def test_drop_succeeds_although_another_catalog_shard_is_unreadable(cluster, tmp_path):
    """After a failure, the operator's repetition would drop a new table of that name."""
    cluster.create()
    ids = numpy.arange(10)
    import_arrays(cluster, tmp_path, "items", ids, ids)
    cluster.connect_to_cluster().set(get_shard_key(b"other"), "slotkv-tables 2")
    assert b"deleted 10 rows" in cluster.run_cli("table", "drop", "items").stdout


def test_old_drop_does_not_find_a_hidden_table(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    ids = numpy.arange(500)
    rows = make_rows(len(ids), 1)
    files = ArrayFiles(tmp_path, "input").save_arrays(ids, rows)
    process = pause_process_when(
        start_cli(cluster, "import", "--table", "items", *files.flags, "--max-rate=200"),
        lambda: get_write_position(cluster) > 0)
    with connect_native_client(cluster) as client:
        # Release 0.2.0 deletes the rows of each entry that has the name, in that name's shard.
        [entry] = client.get(get_shard_key(b"items")).splitlines()[1:]
        for name in (b"items", entry.split()[0]):
            if b"\n%s " % name in (client.get(get_shard_key(name)) or b""):
                client.delete_many(read_rows(cluster))
    continue_process(process)
    export_table(cluster, tmp_path, "items").assert_contents(ids, rows)
