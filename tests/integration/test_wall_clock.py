"""One machine's wrong wall clock neither deletes keys nor sets their expiry times."""

import time

import pytest
import redis

from harness.programs import wait_until

TIME_TO_LIVE_SECONDS = 3600
# Preloaded, it offsets the wall clock of one process.
CLOCK_LIBRARY_SOURCE = b"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += OFFSET_SECONDS;
  return result;
}
"""


def build_clock_library(cluster, offset_seconds, directory):
    """Returns the environment of a process whose wall clock has `offset_seconds`."""
    library_path = directory / f"clock{offset_seconds}.so"
    cluster.programs.run_command(
        "cc", "-shared", "-fPIC", f"-DOFFSET_SECONDS={offset_seconds}", "-o", library_path,
        "-x", "c", "-", stdin=CLOCK_LIBRARY_SOURCE,
    )
    return {"LD_PRELOAD": str(library_path)}


def restart_with_clock_offset(cluster, node, offset_seconds, directory):
    environment = build_clock_library(cluster, offset_seconds, directory)
    cluster.kill_processes(node)
    cluster.run_local("start", environment=environment)
    cluster.wait_until_settled()


def execute_until_accepted(client, *command):
    """Returns the reply to `command`, once a node that has just started does not refuse it."""
    def try_command():
        try:
            return [client.execute_command(*command)]
        except redis.exceptions.ClusterError:
            return None

    return wait_until(try_command)[0]


def delete_expired_key(client, live_key):
    """Returns the reply of DEL in a list, or None unless the key had expired by the node's time.

    That time follows the heartbeats, and can step back. The PTTL of `live_key` shows it.
    """
    key = b"{%b}expired" % live_key
    pipeline = client.pipeline(transaction=False)
    try:
        base_ms = client.pexpiretime(live_key)
        expiry_time_ms = base_ms - client.pttl(live_key) + 10
        client.set(key, "value", pxat=expiry_time_ms)
        time.sleep(0.05)
        before_ms, count, after_ms = pipeline.pttl(live_key).delete(key).pttl(live_key).execute()
    except redis.ResponseError:
        return None
    return [count] if base_ms - max(before_ms, after_ms) > expiry_time_ms + 10 else None


@pytest.mark.parametrize("offset_seconds", [7200, -7200])
def test_restart_with_a_wrong_clock_expires_no_key_early(cluster, tmp_path, offset_seconds):
    cluster.create()
    cluster.wait_until_settled()
    old_key, new_key, deleted_key, short_key = cluster.list_keys_of_leader(0, 4)
    client = cluster.connect_to_cluster()
    for key in (old_key, deleted_key):
        execute_until_accepted(client, "SET", key, "value", "EX", TIME_TO_LIVE_SECONDS)

    restart_with_clock_offset(cluster, 0, offset_seconds, tmp_path)
    wait_until(lambda: cluster.connect_to_node(0).info()["has_wrong_clock"] == 1)
    client = cluster.connect_to_cluster()
    execute_until_accepted(client, "SET", new_key, "value", "EX", TIME_TO_LIVE_SECONDS)
    execute_until_accepted(client, "SET", short_key, "value", "PX", 1)
    wait_until(lambda: execute_until_accepted(client, "GET", short_key) is None)
    assert execute_until_accepted(client, "DEL", deleted_key) == 1
    # Some of these precede the background deletion.
    for _ in range(10):
        assert wait_until(lambda: delete_expired_key(cluster.connect_to_node(0), new_key)) == [0]
    wait_until(lambda: "the wall clock is" in "".join(cluster.read_node_logs().values()))
    for node in (1, 2):
        assert cluster.connect_to_node(node).info()["has_wrong_clock"] == 0

    restart_with_clock_offset(cluster, 0, 0, tmp_path)
    client = cluster.connect_to_cluster()
    for key in (old_key, new_key):
        assert 0 < execute_until_accepted(client, "TTL", key) <= TIME_TO_LIVE_SECONDS + 1
