"""redis-py and ioredis, in cluster mode, follow a migration and a failover.

`make test-clients` installs ioredis. Each program raises 200 counters in rounds, by
compare-and-swap, and checks every value, time to live and expired key that it reads. For each line
of input it finishes a whole round and prints its count.
"""

import pathlib
import select

import pytest

from harness.programs import REPOSITORY, TIMEOUT_SECONDS, finish_process

DIRECTORY = pathlib.Path(__file__).parent
COMMANDS = {
    "redis-py": ["/usr/bin/python3", DIRECTORY / "redis_py_counters.py"],
    "redis-py-conda": [REPOSITORY / "build/valkey/bin/python", DIRECTORY / "redis_py_counters.py"],
    "ioredis5": ["node", DIRECTORY / "ioredis_counters.js", "ioredis5"],
    "ioredis6": ["node", DIRECTORY / "ioredis_counters.js", "ioredis6"],
}


def await_round(process):
    process.stdin.write(b"\n")
    process.stdin.flush()
    assert select.select([process.stdout], [], [], TIMEOUT_SECONDS)[0], "the round did not end"
    line = process.stdout.readline()
    assert line, process.stderr.read().decode()
    return int(line)


@pytest.mark.parametrize("topology", ["single", "leaders"])
@pytest.mark.parametrize("name", COMMANDS)
def test_counters_stay_exact_through_migration_and_failover(cluster, name, topology):
    cluster.create(server_option=f"resp-topology={topology}")
    cluster.wait_until_settled()
    process = cluster.programs.start_process(
        *COMMANDS[name], cluster.base_port,
        environment={"NODE_PATH": str(REPOSITORY / "build/clients/node_modules")})
    await_round(process)
    cluster.run_local("add-node")
    cluster.run_cli("cluster", "rebalance")
    await_round(process)
    # redis-py 4.3 cannot reload its map without the first node of that map.
    if topology == "leaders":
        node = 1
    else:
        node = (cluster.find_primary() + (1 if name == "redis-py" else 0)) % 4
    cluster.kill_processes(node)
    await_round(process)
    cluster.run_local("start-node", "--node", node)
    cluster.wait_until_settled()
    count = await_round(process)
    finish_process(process)

    client = cluster.connect_to_cluster()
    prefix = name.removesuffix("-conda")
    values = {int(client.get(f"{prefix}-{index}")) for index in range(200)}
    assert len(values) == 1 and min(values) >= count
