"""Open bugs of tables and of the bulk commands."""

import contextlib
import time

import numpy
import redis.crc

from harness.bulk import connect_native_client, import_client_package
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.wire import fetch_replicas

LEASE_SECONDS = 5


@mark_known_bug("a handle needs a lease from the slot of its catalog shard")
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
            with expect_known_bug():
                assert error.partial_result[1].any()


@mark_known_bug("a node does not know which table a key belongs to", strict=True)
def test_late_put_of_a_killed_client_leaves_no_row_behind_a_drop(cluster):
    cluster.create()
    with connect_native_client(cluster) as client:
        client.create_table("items", "int8", 1).put_rows([1], numpy.ones((1, 1), "int8"))
        [key] = [key for key in client.scan_keys() if key[0] >= 0x80]
        client.drop_table("items")
        # What a node receives from a client that is killed while its put is delayed.
        with contextlib.suppress(import_client_package().Error):
            client.put(key, b"\x01")
        with expect_known_bug():
            assert client.get(key) is None
