"""ioredis lists the keys of a whole cluster with scanStream(). See `make test-clients`."""

import pathlib

import pytest

from harness.bulk import write_values
from harness.programs import REPOSITORY


@pytest.mark.parametrize("package", ["ioredis5", "ioredis6"])
def test_scan_streams_return_every_matching_key(shared_cluster, package):
    keys = [f"user:{index}" + "-" * (index % 30) for index in range(1000)]
    write_values(shared_cluster, dict.fromkeys([*keys, "other"], ""))
    result = shared_cluster.programs.run_command(
        "node", pathlib.Path(__file__).with_name("ioredis_scan.js"), package,
        shared_cluster.base_port, "user:*",
        environment={"NODE_PATH": str(REPOSITORY / "build/clients/node_modules")})
    assert set(result.stdout.decode().split()) == set(keys)
