# Depends on timing
# Requires: NUMPY2_PYTHON
"""Behind HAProxy, a pipeline of 14 KB that a link outage has delayed revives deleted keys.

The input and the FIN reach the node together, so the node detects no client timeout. The client is
redis-py 7 with its default retries. With --control it connects to the node directly, and resends
to the backup node itself. Needs root, unshare and nftables.
"""

import contextlib
import os
import subprocess
import sys
import time

import redis
from harness import IS_CONTROL, Cluster, run_test

RECEIVER, LEADER, BACKUP = range(3)
KEY_COUNT = 300
CLIENT_TIMEOUT_SECONDS = 1
OUTAGE_SECONDS = 2.5
ROUND_COUNT = 3


def run_nft(*commands):
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands), text=True, check=True)


@contextlib.contextmanager
def cut_client_port(port):
    run_nft(
        "add table ip faults",
        "add chain ip faults drops { type filter hook input priority 0; }",
        f"add rule ip faults drops tcp dport {port} drop",
        f"add rule ip faults drops tcp sport {port} drop",
    )
    end_time = time.monotonic() + OUTAGE_SECONDS
    yield
    time.sleep(max(0, end_time - time.monotonic()))
    run_nft("delete table ip faults")


def count_revived_keys(cluster, round_index):
    [tag] = cluster.find_tags(LEADER)
    keys = [f"{tag}{round_index}-{index}" for index in range(KEY_COUNT)]
    # With round-robin balancing, the first connection reaches RECEIVER and the second BACKUP.
    port = (
        cluster.get_port(RECEIVER)
        if IS_CONTROL
        else cluster.start_haproxy(nodes=[RECEIVER, BACKUP], port_offset=round_index)
    )
    client = redis.Redis("127.0.0.1", port, socket_timeout=CLIENT_TIMEOUT_SECONDS)
    while client.info()["tcp_port"] != cluster.get_port(RECEIVER):
        client.connection_pool.disconnect()
    if IS_CONTROL:
        connection = client.connection_pool.get_connection()
        connection.port = cluster.get_port(BACKUP)  # Takes effect at the reconnection.
        client.connection_pool.release(connection)
    pipeline, observer = client.pipeline(transaction=False), cluster.connect(LEADER)
    for key in keys:
        pipeline.set(key, "value")
    with cut_client_port(cluster.get_port(RECEIVER)):
        if pipeline.execute() != [True] * KEY_COUNT:
            raise RuntimeError("the resend has failed")
        if observer.execute_pipeline([("DEL", key) for key in keys]) != [1] * KEY_COUNT:
            raise RuntimeError("a delete has failed")
    time.sleep(3)
    return observer.execute_pipeline([("EXISTS", key) for key in keys]).count(1)


def check_delayed_pipeline():
    if "--in-namespace" not in sys.argv:
        subprocess.run(["unshare", "--net", "true"], check=True)
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(leader_balancing="off") as cluster:
        counts = [count_revived_keys(cluster, index) for index in range(ROUND_COUNT)]
        return not any(counts), f"of {KEY_COUNT} deleted keys per round, {counts} have returned"


run_test(check_delayed_pipeline)
