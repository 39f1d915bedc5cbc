"""Stock clients keep their order and miss no key, while slots move and nodes fail.

Each program sends SET, GET and DEL of many keys without waiting in between, and scans for the
stable keys. It reuses its keys until an error, with a new value in each round. For each line of
input it prints a report of what went wrong since the previous one, once all of its tasks have
succeeded again.
"""

import json
import pathlib
import select
import time

import pytest

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import REPOSITORY, TIMEOUT_SECONDS, finish_process

DIRECTORY = pathlib.Path(__file__).parent
STABLE_KEY_COUNT = 300
MAP_RELOAD_SECONDS = 2  # Twice the longest interval of the clients that reload periodically.
NPM_PACKAGES = ("ioredis5", "ioredis6", "node-redis4", "node-redis5", "@valkey/valkey-glide")
COMMANDS = {
    "redis-py-debian": ["/usr/bin/python3", DIRECTORY / "pipeline_order.py"],
    "redis-py-conda": [REPOSITORY / "build/valkey/bin/python", DIRECTORY / "pipeline_order.py"],
} | {package: ["node", DIRECTORY / "pipeline_order.js", package] for package in NPM_PACKAGES}
EMPTY_REPORT = {"errors": [], "wrong_sequences": [], "incomplete_scans": []}


def fetch_report(process, timeout_seconds=TIMEOUT_SECONDS):
    process.stdin.write(b"\n")
    process.stdin.flush()
    assert select.select([process.stdout], [], [], timeout_seconds)[0], "the client is stuck"
    line = process.stdout.readline()
    assert line, process.stderr.read().decode()
    return json.loads(line)


def start_client(cluster, name, mode, *flags):
    """Creates the cluster. Returns the client's process, and the ID of the node that it uses."""
    cluster.create()
    cluster.wait_until_settled()
    # Each slot has several pages of keys.
    cluster.connect_to_cluster().mset_nonatomic(
        {f"stable{{{index % 4}}}{index}": "" for index in range(STABLE_KEY_COUNT)})
    own_node = cluster.find_primary()
    process = cluster.programs.start_process(
        *COMMANDS[name], mode, cluster.base_port + own_node, *flags,
        environment={"NODE_PATH": str(REPOSITORY / "build/clients/node_modules")})
    assert fetch_report(process) == EMPTY_REPORT
    return process, own_node


@pytest.mark.parametrize("mode", ["cluster", "standalone"])
@pytest.mark.parametrize("name", COMMANDS)
def test_pipelines_keep_their_order_while_slots_move(cluster, name, mode):
    process, own_node = start_client(cluster, name, mode)
    other_node = (own_node + 1) % 3
    for node in (1, 2, 0, 2, 1, 0):
        cluster.run_cli("cluster", "move-slots", "--slots", "0-3999", "--to", node)
    assert fetch_report(process) == EMPTY_REPORT

    cluster.kill_processes(other_node)
    report = fetch_report(process)
    # The count of a DEL is lost with the leader's reply.
    report["errors"] = [error for error in report["errors"] if "UNKNOWNOUTCOME" not in error]
    assert report == EMPTY_REPORT
    cluster.run_local("start-node", "--node", other_node)
    cluster.wait_until_settled()
    assert fetch_report(process) == EMPTY_REPORT

    cluster.kill_processes(own_node)
    # The others cannot reload their maps; see docs/known-issues.md.
    fails_over = mode == "cluster" and not name.startswith(("node-redis", "redis-py-debian"))
    if not fails_over:
        cluster.run_local("start-node", "--node", own_node)
    # The client decides the order of what it resends over a new connection.
    assert fetch_report(process)["incomplete_scans"] == []
    if fails_over:
        cluster.run_local("start-node", "--node", own_node)
        time.sleep(MAP_RELOAD_SECONDS)
    cluster.wait_until_settled()
    report = fetch_report(process)
    finish_process(process)
    assert report == EMPTY_REPORT


@mark_known_bug("glide deadlocks if it ends a scan while it reloads its map", strict=False)
def test_glide_that_scans_and_writes_survives_its_primary(cluster):
    process, _ = start_client(cluster, "@valkey/valkey-glide", "cluster", "--shared-client")
    for _ in range(3):
        primary = cluster.find_primary()
        cluster.kill_processes(primary)
        with expect_known_bug(match="the client is stuck"):
            assert fetch_report(process)["incomplete_scans"] == []
            cluster.run_local("start-node", "--node", primary)
            cluster.wait_until_settled()
            assert fetch_report(process)["incomplete_scans"] == []
