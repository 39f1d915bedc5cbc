"""The freeze of a publication ends, whatever fails during it."""

import concurrent.futures
import contextlib

import numpy
import pytest

from harness.bulk import connect_native_client, import_client_package
from harness.catalog import RowStatus, encode_row_key, put_rows as put_rows_once
from harness.programs import wait_until

ETCD = 3


def put_rows(table, ids, **options):
    table.put_rows(ids, numpy.ones((len(ids), 1), "int8"), **options)


def test_publication_is_aborted_while_most_voters_are_down(cluster):
    slotkv = import_client_package()

    def wait_for_failover(node):
        """Waits until `node` votes only in the slots that have lost their majority."""
        def has_finished():
            status = cluster.get_cluster_status()
            info = status["nodes"][node]
            return (info["state"] == "down" and status["map_confirmed"]
                    and info["replicas"] <= status["slots"]["unavailable"])

        wait_until(has_finished)

    cluster.create(nodes=5, cores=1)
    cluster.wait_until_settled()
    with connect_native_client(cluster) as client:
        table = client.create_table("items", "int8", 1)
        version = client.create_version("items", "int8", 1)
        cluster.kill_processes(3, 4)
        wait_for_failover(3)
        wait_for_failover(4)
        cluster.kill_processes(2)
        wait_for_failover(2)
        with pytest.raises(slotkv.RequestError) as error:
            put_rows(table, range(200), timeout=3)
        writable_ids = numpy.flatnonzero(numpy.array(error.value.statuses) == slotkv.Status.OK)
        assert len(writable_ids) > 0
        with pytest.raises(TimeoutError, match="nothing was published"):
            client.publish([version])
        put_rows(table, writable_ids)


def test_live_version_accepts_writes_if_etcd_stops_during_a_publication(cluster):
    slotkv = import_client_package()
    cluster.create(cores=1)
    cluster.wait_until_settled()
    [etcd] = cluster.get_processes(ETCD)

    def publish_version(client, version):
        with contextlib.suppress(TimeoutError):  # It is aborted if its barrier was incomplete.
            client.publish([version])

    def pause_etcd_during_publication(client, executor):
        """Returns the frozen table and the publication, or None if that has outrun the pause."""
        table = client.open_table("items")
        keys = [encode_row_key(table.version, 0)]
        wait_until(lambda: put_rows_once(cluster, keys) == {RowStatus.OK})
        version = client.create_version("items", "int8", 1)
        publication = executor.submit(publish_version, client, version)
        while not publication.done() and put_rows_once(cluster, keys) == {RowStatus.OK}:
            pass
        etcd.suspend()
        with contextlib.suppress(slotkv.TableReplacedError):
            put_rows(table, range(100))
            if not publication.done():
                return table, publication
        etcd.resume()
        publication.result()
        return None

    with (connect_native_client(cluster) as client,
          concurrent.futures.ThreadPoolExecutor() as executor):
        client.create_table("items", "int8", 1)
        try:
            table, publication = wait_until(lambda: pause_etcd_during_publication(client, executor))
            assert client.open_table("items").version == table.version
        finally:
            etcd.resume()
        publication.result()
        put_rows(client.open_table("items"), range(100))
        assert table.get_rows(range(100))[1].all()


def test_freeze_ends_while_etcd_and_one_node_are_down(cluster):
    slotkv = import_client_package()
    cluster.create(nodes=4, cores=1)
    cluster.kill_processes(3)
    wait_until(lambda: cluster.get_cluster_status()["nodes"][3]["replicas"] == 0)
    [etcd] = cluster.get_processes(4)

    def write_to_frozen_table():
        """Pauses etcd during a publication. Returns False if that has outrun the pause."""
        table = client.open_table("items")
        keys = [encode_row_key(table.version, 0)]
        wait_until(lambda: put_rows_once(cluster, keys) == {RowStatus.OK})
        publication = executor.submit(client.publish, [client.create_version("items", "int8", 1)])
        while not publication.done() and put_rows_once(cluster, keys) == {RowStatus.OK}:
            pass
        etcd.suspend()
        with contextlib.suppress(slotkv.TableReplacedError):
            put_rows(table, range(100), timeout=12)
            if not publication.done():
                return True
        etcd.resume()
        with contextlib.suppress(TimeoutError):  # It is aborted if its barrier was incomplete.
            publication.result()
        return False

    with (connect_native_client(cluster) as client,
          concurrent.futures.ThreadPoolExecutor() as executor):
        client.create_table("items", "int8", 1)
        try:
            wait_until(write_to_frozen_table)
        finally:
            etcd.resume()
