"""slotkv table drop frees all of a table's space."""

import numpy
import redis.crc

from harness.bulk import (ArrayFiles, get_error, import_arrays, kill_process_when, list_tables,
                          make_rows, read_values, start_cli)
from harness.programs import MIB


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
    shard_key = b"slotkv:tables:%d" % (redis.crc.key_slot(b"items") % 1024)
    client = cluster.connect_to_cluster()
    table_id = int(client.get(shard_key).split()[-2])
    kill_process_when(start_cli(cluster, "table", "drop", "items", "--max-rate=5"),
                      lambda: len(read_rows(cluster)) < len(ids))
    assert client.get(shard_key).endswith(b" %d dropped" % (table_id + 2**43))
