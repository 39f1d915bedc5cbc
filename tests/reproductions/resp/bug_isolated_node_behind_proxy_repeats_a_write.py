# Depends on timing
"""Behind HAProxy, a resend applies twice if the forwarding node was isolated before its reply.

That node has no replica of the slot, so no delivery query reaches it during the outage. With
--control the client connects to the node directly. Needs root, unshare and nftables.
"""

import contextlib
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, MAX_NODE_COUNT, Cluster, Connection, run_test

RECEIVER, OBSERVER, LEADER = 0, 2, 3  # RECEIVER has no replica of LEADER's first tag.
NODE_COUNT = 5
CLIENT_TIMEOUT_SECONDS = 1
OUTAGE_SECONDS = 3.15  # It ends just before a retransmission of the reply.
RESEND_DELAY_SECONDS = 1.5
ROUND_COUNT = 4
FIRST_GROUP_ID = 5000


class GroupedCluster(Cluster):
    """Gives each node its own group ID, by which nftables selects its packets."""

    def start_node(self, node, **options):
        os.setresgid(*[FIRST_GROUP_ID + node] * 3)
        super().start_node(node, **options)
        os.setresgid(0, 0, 0)


def run_nft(*commands):
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands), text=True, check=True)


def is_key_revived(cluster, port, key):
    client, observer = Connection(port), cluster.connect(OBSERVER)
    client.execute_command("EXISTS", key)
    client.socket.settimeout(CLIENT_TIMEOUT_SECONDS)
    run_nft(
        "add table ip faults",
        "add chain ip faults marks { type filter hook output priority 0; }",
        "add chain ip faults drops { type filter hook input priority 0; }",
        f"add rule ip faults marks meta skgid {FIRST_GROUP_ID + RECEIVER} ct mark set 1",
        f"add rule ip faults drops tcp sport {cluster.get_port(RECEIVER)} drop",
    )
    time.sleep(0.5)  # The heartbeats mark the node's connections.
    end_time = time.monotonic() + OUTAGE_SECONDS
    client.send_commands([("SET", key, "value")])
    while not observer.execute_command("EXISTS", key):
        if time.monotonic() > end_time:
            raise RuntimeError("the first attempt has not run")
    run_nft(
        "add rule ip faults drops ct mark 1 drop",
        f"add rule ip faults drops tcp dport {cluster.get_port(RECEIVER)} drop",
        f"add rule ip faults drops tcp dport {cluster.get_port(RECEIVER) + MAX_NODE_COUNT} drop",
    )
    with contextlib.closing(client), contextlib.suppress(TimeoutError):
        client.read_reply()
    if observer.execute_command("DEL", key) != 1:
        raise RuntimeError("the delete has failed")
    time.sleep(max(0, end_time - time.monotonic()))
    run_nft("delete table ip faults")
    time.sleep(RESEND_DELAY_SECONDS)
    observer.execute_command("SET", key, "value")
    return observer.execute_command("EXISTS", key) == 1


def check_resend():
    if "--in-namespace" not in sys.argv:
        subprocess.run(["unshare", "--net", "true"], check=True)
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    options = {"leader_balancing": "off", "memory": "128MiB", "disk": "512MiB"}
    with GroupedCluster(NODE_COUNT, **options) as cluster:
        [tag] = cluster.find_tags(LEADER)
        # The health checks must not remove the only server between two rounds.
        defaults = "timeout client 50s\n  timeout server 50s\n  default-server fall 100"
        proxy_port = cluster.start_haproxy(defaults, nodes=[RECEIVER])
        port = cluster.get_port(RECEIVER) if IS_CONTROL else proxy_port
        count = 0
        for index in range(ROUND_COUNT):
            cluster.wait_until_settled()
            count += is_key_revived(cluster, port, f"{tag}{index}")
        return count == 0, f"{count} of {ROUND_COUNT} deleted keys have returned"


run_test(check_resend)
