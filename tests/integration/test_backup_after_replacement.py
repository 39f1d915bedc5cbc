"""The bulk calls of a Python client connect although its first nodes are gone."""

import numpy

from harness.bulk import connect_native_client, import_client_package

IDS = numpy.arange(1000)


def test_bulk_calls_outlast_the_first_nodes_of_their_client(cluster, tmp_path):
    slotkv = import_client_package()
    cluster.create(cores=1)
    with connect_native_client(cluster) as client:
        table = client.create_table("items", "int32", 1)
        for node in range(3):
            cluster.run_local("add-node")
            cluster.seed = cluster.get_address(node + 3)
            cluster.run_cli("cluster", "drain", "--node", node)
            cluster.kill_processes(node)
            cluster.run_cli("cluster", "remove-node", "--node", node)
            table.add_rows(IDS, numpy.ones((len(IDS), 1), "int32"))
        assert slotkv.start_dump(client, tmp_path / "dump").wait().record_count == len(IDS)
        client.drop_table("items")
        slotkv.restore(client, tmp_path / "dump", tables=["items"])
        assert (client.open_table("items").get_rows(IDS)[0] == 3).all()
