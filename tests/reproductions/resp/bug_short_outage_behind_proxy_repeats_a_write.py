# Depends on timing
"""Behind HAProxy, a resend applies twice if a link outage of 0.7 s has delayed the first reply.

The proxy reads that reply after the client's timeout, and before the second retransmission timeout.
With --control the client connects to the node directly. Needs root, unshare and nftables.
"""

import contextlib
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, Cluster, Connection, run_test

RECEIVER, LEADER, OBSERVER = range(3)
CLIENT_TIMEOUT_SECONDS = 0.5
OUTAGE_SECONDS = 0.7
ROUND_COUNT = 5


def run_nft(*commands):
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands), text=True, check=True)


@contextlib.contextmanager
def drop_replies(port):
    run_nft(
        "add table ip faults",
        "add chain ip faults drops { type filter hook input priority 0; }",
        f"add rule ip faults drops tcp sport {port} drop",
    )
    end_time = time.monotonic() + OUTAGE_SECONDS
    yield
    time.sleep(max(0, end_time - time.monotonic()))
    run_nft("delete table ip faults")


def count_revived_keys(cluster, port, key):
    client, observer = Connection(port), cluster.connect(OBSERVER)
    client.execute_command("EXISTS", key)
    client.socket.settimeout(CLIENT_TIMEOUT_SECONDS)
    with drop_replies(cluster.get_port(RECEIVER)):
        with contextlib.closing(client), contextlib.suppress(TimeoutError):
            client.execute_command("SET", key, "value")
        if observer.execute_command("DEL", key) != 1:
            raise RuntimeError("the first attempt has not run")
        observer.send_commands([("SET", key, "value")])
    observer.read_reply()
    return observer.execute_command("EXISTS", key)


def check_resend():
    if "--in-namespace" not in sys.argv:
        subprocess.run(["unshare", "--net", "true"], check=True)
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(leader_balancing="off") as cluster:
        port = cluster.get_port(RECEIVER) if IS_CONTROL else cluster.start_haproxy(nodes=[RECEIVER])
        tags = cluster.find_tags(LEADER, ROUND_COUNT)
        count = sum(count_revived_keys(cluster, port, tag) for tag in tags)
        return count == 0, f"{count} of {ROUND_COUNT} deleted keys have returned"


run_test(check_resend)
