"""Which reads need a round trip to a voter in each read_mode."""

import pathlib
import platform

import pytest

READ_COUNT = 20
MAY_HAVE_HYPERVISOR = (platform.machine() != "x86_64"
                       or "hypervisor" in pathlib.Path("/proc/cpuinfo").read_text().split())


@pytest.mark.parametrize("read_mode, is_confirmed",
                         [("auto", MAY_HAVE_HYPERVISOR), ("client_clock", True), ("lease", False)])
def test_resp_reads_on_loopback(cluster, read_mode, is_confirmed):
    cluster.create(server_option=f"read_mode={read_mode}")
    (key,) = cluster.list_keys_of_leader(0, 1)
    client = cluster.connect_to_node(0)
    client.set(key, "value")
    assert [client.get(key) for _ in range(READ_COUNT)] == [b"value"] * READ_COUNT
    assert (client.info()["read_confirmations"] >= READ_COUNT) == is_confirmed
