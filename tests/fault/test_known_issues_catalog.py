"""Open bugs of the table catalog. Each test shows one, and is expected to fail."""

import concurrent.futures
import contextlib

from harness.bulk import connect_native_client, import_client_package
from harness.catalog import RowStatus, encode_row_key, put_rows
from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import wait_until

NODE_COUNT = 4


@mark_known_bug("without etcd, a freeze ends only if every registered node answers", strict=False)
def test_freeze_ends_while_etcd_and_one_node_are_down(cluster):
    slotkv = import_client_package()
    cluster.create(nodes=NODE_COUNT, cores=1)
    cluster.kill_processes(3)
    wait_until(lambda: cluster.get_cluster_status()["nodes"][3]["replicas"] == 0)
    [etcd] = cluster.get_processes(NODE_COUNT)

    def write_to_frozen_table():
        """Pauses etcd during a publication. Returns False if that has outrun the pause."""
        table = client.open_table("items")
        keys = [encode_row_key(table.version, 0)]
        wait_until(lambda: put_rows(cluster, keys) == {RowStatus.OK})
        publication = executor.submit(client.publish, [client.create_version("items", "int8", 1)])
        while not publication.done() and put_rows(cluster, keys) == {RowStatus.OK}:
            pass
        etcd.suspend()
        with contextlib.suppress(slotkv.TableReplacedError), expect_known_bug(
                slotkv.RequestTimeoutError):
            table.put_rows(range(100), [[1]] * 100, timeout=12)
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
