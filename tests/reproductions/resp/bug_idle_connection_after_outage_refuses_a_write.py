# Depends on timing
"""A connection that gets its reply after a link outage, idles and closes cleanly counts as lost.

A later equal write gets UNKNOWNOUTCOME. With --control no reply is dropped. Needs root, unshare and
nftables.
"""

import os
import subprocess
import sys
import time

from harness import IS_CONTROL, Cluster, run_test

OUTAGE_SECONDS = 1.3
IDLE_SECONDS = 30
CLIENT_COUNT = 3


def run_nft(*commands):
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands), text=True, check=True)


def check_equal_writes():
    if "--in-namespace" not in sys.argv:
        subprocess.run(["unshare", "--net", "true"], check=True)
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster() as cluster:
        clients = {f"key{index}": cluster.connect(0) for index in range(CLIENT_COUNT)}
        run_nft(
            "add table ip faults",
            "add chain ip faults drops { type filter hook input priority 0; }",
        )
        if not IS_CONTROL:
            run_nft(f"add rule ip faults drops tcp sport {cluster.get_port(0)} drop")
        for key, client in clients.items():
            client.send_commands([("SET", key, "value")])
        time.sleep(OUTAGE_SECONDS)
        run_nft("delete table ip faults")
        if any(client.read_reply() != "OK" for client in clients.values()):
            raise RuntimeError("a first write has failed")
        time.sleep(IDLE_SECONDS)
        replies = []
        for key, client in clients.items():
            client.close()
            cluster.execute_command(1, "DEL", key)
            replies.append(cluster.execute_command(1, "SET", key, "value"))
        return set(replies) == {"OK"}, f"the equal writes got {replies}"


run_test(check_equal_writes)
