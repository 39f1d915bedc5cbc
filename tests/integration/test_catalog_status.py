"""`status` and `wait-healthy` report a table catalog that is missing or stuck."""

from harness.bulk import get_error, start_cli
from harness.catalog import create_table
from harness.programs import wait_until
from harness.wire import fetch_replicas


def get_catalog_problem(cluster):
    return cluster.get_cluster_status().get("catalog_problem", "")


def assert_problem_is_reported(cluster, text):
    wait_until(lambda: text in get_catalog_problem(cluster))
    assert not cluster.get_cluster_status()["healthy"]
    assert text in cluster.run_cli("cluster", "status").stdout.decode()


def test_lost_catalog_is_reported(cluster):
    cluster.create(cores=1)
    create_table(cluster, "items")
    cluster.run_local("stop")
    for node in range(3):
        (cluster.get_data_directory(node) / "table_catalog").unlink()
    cluster.run_local("start")
    assert_problem_is_reported(cluster, "no node has the current table catalog")
    wait_until(lambda: "table catalog" in get_error(cluster, "cluster", "wait-healthy",
                                                    "--timeout=1"))
    wait_until(cluster.are_all_nodes_up)
    cluster.run_cli("cluster", "force-recover", "--accept-data-loss", "--stopped-nodes", "0,1,2")
    cluster.run_cli("cluster", "wait-healthy")


def test_drop_that_awaits_a_slot_is_reported(cluster):
    cluster.create(nodes=5, cores=1)
    cluster.wait_until_settled()
    create_table(cluster, "items")
    with cluster.open_socket() as connection:
        replicas = fetch_replicas(connection)
    cluster.kill_processes(*next(nodes[:2] for nodes in replicas if 0 not in nodes[:2]))
    process = start_cli(cluster, "table", "drop", "items", "--timeout=3600")
    assert_problem_is_reported(cluster, "drops, publications and takeovers")
    cluster.run_local("start")
    process.communicate()
    wait_until(lambda: not get_catalog_problem(cluster))
