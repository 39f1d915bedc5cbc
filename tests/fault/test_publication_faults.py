"""The freeze of a publication ends, whatever fails during it."""

import numpy
import pytest

from harness.bulk import connect_native_client, import_client_package
from harness.programs import wait_until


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
