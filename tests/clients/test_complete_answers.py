"""Stock cluster clients get the complete answers that a Valkey cluster gives them.

`make test-clients` installs the clients. Each program in answers/ takes MODE PORT PREFIX, where
MODE is "default" or "replica". It writes KEY_COUNT keys that begin with PREFIX, each with its own
name as its value. It then prints one line of space-separated words for each way of reading them:
single gets, a pipeline, and a scan of the whole cluster.
"""

import pathlib
import uuid

import pytest
import redis

from harness.ports import reserve_port_block
from harness.programs import REPOSITORY, Programs, wait_until

KEY_COUNT = 300
NODE_COUNT = 3
DIRECTORY = pathlib.Path(__file__).with_name("answers")
CONDA_DIRECTORY = REPOSITORY / "build/valkey/bin"
NPM_PACKAGES = ("ioredis5", "ioredis6", "node-redis4", "node-redis5", "@valkey/valkey-glide")
COMMANDS = {
    "redis-py-debian": ["/usr/bin/python3", DIRECTORY / "redis_py.py"],
    "redis-py-conda": [CONDA_DIRECTORY / "python", DIRECTORY / "redis_py.py"],
} | {package: ["node", DIRECTORY / "node_clients.js", package] for package in NPM_PACKAGES}


def has_cluster_state(port, state):
    try:
        return state in redis.Redis("127.0.0.1", port).execute_command("CLUSTER", "INFO").decode()
    except redis.ConnectionError:
        return False


@pytest.fixture(scope="module")
def valkey_port(pytestconfig, tmp_path_factory):
    """The first port of a Valkey cluster of NODE_COUNT primaries."""
    programs = Programs(CONDA_DIRECTORY)
    with reserve_port_block(*map(int, pytestconfig.getoption("--port-range").split("-"))) as first:
        ports = range(first, first + NODE_COUNT)
        try:
            for port in ports:
                programs.start_process(
                    "valkey-server", "--bind", "127.0.0.1", "--port", port, "--cluster-enabled",
                    "yes", "--cluster-port", port + NODE_COUNT, "--save", "", "--logfile", "log",
                    "--dir", tmp_path_factory.mktemp("valkey"))
            wait_until(lambda: all(has_cluster_state(port, "cluster_state") for port in ports))
            programs.run_command("valkey-cli", "--cluster-yes", "--cluster", "create",
                                 *(f"127.0.0.1:{port}" for port in ports))
            wait_until(lambda: all(has_cluster_state(port, "cluster_state:ok") for port in ports))
            yield first
        finally:
            programs.kill_remaining_processes()


@pytest.mark.parametrize("mode", ["default", "replica"])
@pytest.mark.parametrize("client", COMMANDS)
def test_gets_pipelines_and_scans_return_every_key(shared_cluster, valkey_port, client, mode):
    prefix = uuid.uuid4().hex
    expected_keys = sorted(f"{prefix}{index}" for index in range(KEY_COUNT))
    for server, port in (("Valkey", valkey_port), ("slotkv", shared_cluster.base_port)):
        result = shared_cluster.programs.run_command(
            *COMMANDS[client], mode, port, prefix,
            environment={"NODE_PATH": str(REPOSITORY / "build/clients/node_modules")})
        answers = [sorted(line.split()) for line in result.stdout.decode().splitlines()]
        assert answers == 3 * [expected_keys], server


def test_valkey_cli_accepts_the_topology(shared_cluster):
    result = shared_cluster.programs.run_command(
        CONDA_DIRECTORY / "valkey-cli", "--cluster", "check", shared_cluster.seed)
    assert b"All nodes agree about slots configuration" in result.stdout
    assert b"All 16384 slots covered" in result.stdout
