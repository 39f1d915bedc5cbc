"""Open bugs of the storage engine. tests/compatibility/test_released_data.py has two more."""

import contextlib

import pytest
import redis

from harness.programs import MIB


@pytest.mark.xfail(strict=False, reason="an entry that no other voter admits is never abandoned")
def test_delete_follows_a_write_that_fits_only_on_the_leader(cluster):
    cluster.create(cores=1, memory=56 * MIB)
    cluster.kill_processes(0)
    cluster.run_local("start", "--memory", 256 * MIB)
    cluster.wait_until_settled()
    [tag] = cluster.list_keys_of_leader(0, 1)
    cluster.kill_processes(2)
    client = cluster.connect_to_node()
    with contextlib.suppress(redis.RedisError):
        for batch in range(40):
            client.mset({b"{%s}%d:%d" % (tag, batch, index): b"" for index in range(65_536)})
    assert client.delete(b"{%s}absent" % tag) == 0
