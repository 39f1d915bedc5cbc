"""A cluster client is idle when its primary dies, and so has no cause to reload its map."""

import psutil
import pytest

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import REPOSITORY, TIMEOUT_SECONDS, finish_process, wait_until
from test_pipeline_order import DIRECTORY, fetch_report

EMPTY_REPORT = {"errors": [], "wrong_sequences": []}


def start_client(cluster, name, seed_nodes):
    process = cluster.programs.start_process(
        "node", DIRECTORY / "dead_primary_order.js", name,
        *(cluster.base_port + node for node in seed_nodes),
        environment={"NODE_PATH": str(REPOSITORY / "build/clients/node_modules")})
    assert fetch_report(process) == EMPTY_REPORT
    return process


def start_client_and_kill_its_primary(cluster, name):
    """Returns the client's process and the ID of the dead node."""
    cluster.create()
    cluster.wait_until_settled()
    primary = cluster.find_primary()
    process = start_client(cluster, name, [primary])
    cluster.seed = cluster.get_address((primary + 1) % 3)
    cluster.kill_processes(primary)
    wait_until(lambda: cluster.get_cluster_status()["nodes"][primary]["leaders"] == 0)
    return process, primary


@pytest.mark.parametrize("name", ["ioredis5", "ioredis6", "@valkey/valkey-glide"])
def test_commands_keep_their_order_without_the_primary(cluster, name):
    process, primary = start_client_and_kill_its_primary(cluster, name)
    assert fetch_report(process) == EMPTY_REPORT
    cluster.run_local("start-node", "--node", primary)
    cluster.wait_until_settled()
    assert fetch_report(process) == EMPTY_REPORT
    finish_process(process)


@pytest.mark.parametrize("name", [
    pytest.param("ioredis5", marks=mark_known_bug("no reply makes the client reload its map")),
    "ioredis6",
])
def test_ioredis_has_a_primary_to_scan(cluster, name):
    process, _ = start_client_and_kill_its_primary(cluster, name)
    assert fetch_report(process) == EMPTY_REPORT
    primary_count = int(process.communicate(timeout=TIMEOUT_SECONDS)[0])
    with expect_known_bug():
        assert primary_count == 1


@mark_known_bug("the client sends nothing after its connection has closed")
@pytest.mark.parametrize("name", ["ioredis5", "ioredis6"])
def test_ioredis_has_a_primary_to_scan_before_its_next_command(cluster, name):
    process, _ = start_client_and_kill_its_primary(cluster, name)
    wait_until(lambda: not psutil.Process(process.pid).connections())
    primary_count = int(process.communicate(timeout=TIMEOUT_SECONDS)[0])
    with expect_known_bug():
        assert primary_count == 1


def create_five_nodes(cluster):
    """Returns the primary and its replicas. The last of them is the seed of the commands."""
    cluster.create(nodes=5, cores=1)
    cluster.wait_until_settled()
    [(_, _, *members)] = cluster.connect_to_node().execute_command("CLUSTER", "SLOTS")
    nodes = [member[1] - cluster.base_port for member in members]
    cluster.seed = cluster.get_address(nodes[2])
    return nodes


def drain_and_kill_node(cluster, node):
    cluster.run_cli("cluster", "drain", "--node", node)
    cluster.wait_until_settled()
    cluster.kill_processes(node)
    wait_until(lambda: cluster.get_cluster_status()["nodes"][node]["state"] == "down")


def test_idle_ioredis_6_with_one_seed_survives_the_removal_of_two_nodes(cluster):
    nodes = create_five_nodes(cluster)
    process = start_client(cluster, "ioredis6", nodes[:1])
    for node in nodes[:2]:
        drain_and_kill_node(cluster, node)
    assert fetch_report(process) == EMPTY_REPORT
    finish_process(process)


@pytest.mark.parametrize("seed_count", [
    pytest.param(1, marks=mark_known_bug("the client knows only the two nodes that have left")),
    3,
])
def test_ioredis_survives_the_removal_of_its_primary_and_its_replica(cluster, seed_count):
    nodes = create_five_nodes(cluster)
    process = start_client(cluster, "ioredis5", nodes[:seed_count])
    for node in nodes[:2]:
        assert fetch_report(process) == EMPTY_REPORT
        drain_and_kill_node(cluster, node)
    with expect_known_bug(match="the client is stuck"):
        assert fetch_report(process, 5 if seed_count == 1 else TIMEOUT_SECONDS) == EMPTY_REPORT
