"""An empty node replaces one that holds more than its settings now admit."""

import itertools
import shutil

import pytest
import redis

from harness.known_bugs import expect_known_bug, mark_known_bug
from harness.programs import KIB, MIB

DISK_BYTES = 128 * MIB
MAP_FILE_BYTES = 4 * MIB  # Release 0.2.0 did not count it against `disk`.


@mark_known_bug("the new node would have to exceed `disk`")
def test_empty_node_replaces_one_that_was_filled_to_an_earlier_limit(cluster):
    cluster.create(memory=64 * MIB, disk=DISK_BYTES + MAP_FILE_BYTES)
    client = cluster.connect_to_cluster()
    with pytest.raises(redis.ResponseError, match="DISKFULL"):
        for index in itertools.count():
            client.set(f"filler-{index}", bytes(30 * KIB))
    cluster.kill_processes(2)
    shutil.rmtree(cluster.get_data_directory(2))
    with expect_known_bug(match="exited with 1"):
        cluster.run_local("start", "--disk", DISK_BYTES, "--timeout", 20)
    cluster.run_cli("cluster", "verify")
