"""Open bugs of tables and of the bulk commands."""

import signal
import time

import numpy
import pytest
import redis.crc

from harness.bulk import (ArrayFiles, connect_native_client, get_write_position,
                          import_client_package, pause_process_when, start_cli)
from harness.wire import fetch_replicas

LEASE_SECONDS = 5


@pytest.mark.xfail(strict=False, reason="a handle needs a lease from the slot of its catalog shard")
def test_table_serves_healthy_slots_without_its_catalog_slot(cluster):
    cluster.create(nodes=5, cores=1)
    cluster.wait_until_settled()
    shard_key = b"slotkv:tables:%d" % (redis.crc.key_slot(b"items") % 1024)
    with connect_native_client(cluster) as client:
        table = client.create_table("items", "int8", 1)
        ids = numpy.arange(100)
        table.put_rows(ids, numpy.ones((len(ids), 1), "int8"))
        with cluster.open_socket() as connection:
            voters = fetch_replicas(connection)[redis.crc.key_slot(shard_key)]
        cluster.kill_processes(*voters[:2])
        time.sleep(LEASE_SECONDS)
        try:
            table.get_rows(ids, timeout=2)
        except import_client_package().Error as error:
            assert error.partial_result[1].any()


@pytest.mark.xfail(strict=False, reason="a drop of release 0.2.0 does not mark a hidden table")
def test_old_drop_of_a_hidden_table_stops_its_import(cluster, tmp_path):
    cluster.create()
    cluster.wait_until_settled()
    ids = numpy.arange(500)
    files = ArrayFiles(tmp_path, "input").save_arrays(ids, ids)
    process = pause_process_when(
        start_cli(cluster, "import", "--table", "items", *files.flags, "--max-rate=200"),
        lambda: get_write_position(cluster) > 0)
    with connect_native_client(cluster) as client:
        # All that the old drop writes before it removes the entry.
        client.delete_many([key for key in client.scan_keys() if key[0] >= 0x80])
        process.send_signal(signal.SIGCONT)
        process.communicate()
        assert process.returncode == 1 or client.open_table("items").get_rows(ids)[1].all()
