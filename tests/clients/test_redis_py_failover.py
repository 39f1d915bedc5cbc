"""The cluster clients of redis-py 7 follow each failover of their primary."""

import itertools
import pathlib

import pytest

from harness.programs import wait_until
from test_complete_answers import CONDA_DIRECTORY


@pytest.mark.parametrize("read_target", ["primary", "replicas"])
@pytest.mark.parametrize("interface", ["synchronous", "asyncio"])
def test_client_follows_its_primary(cluster, interface, read_target):
    cluster.create()
    cluster.wait_until_settled()
    process = cluster.programs.start_process(
        CONDA_DIRECTORY / "python", pathlib.Path(__file__).with_name("redis_py_failover.py"),
        interface, read_target, cluster.base_port)
    values = itertools.count()

    def can_write():
        process.stdin.write(b"%d\n" % next(values))
        process.stdin.flush()
        line = process.stdout.readline()
        assert line, process.stderr.read().decode()
        return line == b"OK\n"

    assert can_write()
    for _ in range(2):
        primary = cluster.find_primary()
        cluster.kill_processes(primary)
        wait_until(can_write)
        cluster.run_local("start-node", "--node", primary)
        cluster.wait_until_settled()
        wait_until(can_write)
