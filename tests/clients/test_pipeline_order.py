"""The retries of redis-py and ioredis keep the order of a pipeline while leaders change.

Each program sends SET, GET and DEL for 200 keys, and checks the replies, until its input ends.
"""

import pathlib

import pytest

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import REPOSITORY, finish_process

DIRECTORY = pathlib.Path(__file__).parent
COMMANDS = {
    "redis-py": ["/usr/bin/python3", DIRECTORY / "pipeline_order.py"],
    "ioredis6": ["node", DIRECTORY / "pipeline_order.js", "ioredis6"],
}


@pytest.mark.parametrize("name", [
    "redis-py",
    pytest.param("ioredis6", marks=mark_known_bug(
        "on a busy machine, a node can mistake a retry for a new pipeline")),
])
def test_pipelines_keep_their_order_while_slots_move(cluster, name):
    cluster.create()
    cluster.wait_until_settled()
    process = cluster.programs.start_process(
        *COMMANDS[name], cluster.base_port,
        environment={"NODE_PATH": str(REPOSITORY / "build/clients/node_modules")})
    assert process.stdout.readline() == b"started\n", process.stderr.read().decode()
    for node in (1, 2, 0, 2, 1, 0):
        cluster.run_cli("cluster", "move-slots", "--slots", "0-3999", "--to", node)
    with expect_known_bug(match="ERR_ASSERTION|ERR the order of this command|Too many Cluster"):
        finish_process(process)
