"""SIGHUP, which makes a node reload its secrets and certificates."""

import re
import signal

from harness.programs import wait_until

RELOAD_PATTERN = re.compile("Reloaded the secrets.*|The reload failed.*")


def reload_node(cluster, node):
    """Returns the message that the node logs about the reload."""
    def list_messages():
        return RELOAD_PATTERN.findall(list(cluster.read_node_logs().values())[node])

    old_count = len(list_messages())
    cluster.get_processes(node)[0].send_signal(signal.SIGHUP)
    return wait_until(lambda: list_messages()[old_count:])[0]


def reload_nodes(cluster, node_count=3):
    for node in range(node_count):
        assert reload_node(cluster, node).startswith("Reloaded")
