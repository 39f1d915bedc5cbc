"""Partitions a cluster that runs on the loopback interface of a new network namespace.

All processes share one address, so each node runs with its own group ID. The firewall marks a
connection with the group that opened it, and recognizes the other end by its port.
"""

import contextlib
import ctypes
import dataclasses
import os
import shutil
import subprocess

CLONE_NEWNET = 0x40000000
NODE_GROUP_IDS = range(61000, 61040)


@dataclasses.dataclass(frozen=True)
class Endpoint:
    group_id: int | None  # Of the connections that it opens; 0 for every process but the nodes.
    ports: tuple[int, ...]  # On which it listens.


CLIENTS = Endpoint(0, ())


def find_missing_requirement():
    """Returns why this process cannot partition a network, or None."""
    if os.geteuid() != 0:
        return "partitions need root"
    if not (shutil.which("nft") and shutil.which("ip")):
        return "partitions need the packages nftables and iproute2"
    result = subprocess.run(["unshare", "--net", "nft", "list", "ruleset"], capture_output=True)
    if result.returncode != 0:
        return f"partitions need network namespaces and nftables: {result.stderr.decode().strip()}"
    return None


def call_libc(function_name, *arguments):
    if getattr(ctypes.CDLL(None, use_errno=True), function_name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function_name} failed")


@contextlib.contextmanager
def open_private_network():
    """Moves this thread and its future children to a new namespace, and yields its Firewall."""
    with open("/proc/thread-self/ns/net") as original_namespace:
        call_libc("unshare", CLONE_NEWNET)
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield Firewall()
        finally:
            call_libc("setns", original_namespace.fileno(), CLONE_NEWNET)


def use_ethernet_packets():
    """Makes the namespace's loopback interface carry single segments with an MTU of 1,500."""
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)


def run_nft(commands):
    subprocess.run(["nft", "--file", "-"], input="\n".join(commands) + "\n", text=True, check=True)


class Firewall:
    def __init__(self):
        run_nft([
            "add table ip faults",
            "add chain ip faults output { type filter hook output priority 0; }",
            "add chain ip faults input { type filter hook input priority 0; }",
            *(f"add rule ip faults output ct direction original meta skgid {group_id} "
              f"ct mark set {group_id}" for group_id in NODE_GROUP_IDS),
        ])

    def drop_packets(self, links, condition=""):
        """Silently drops what the source sends to the destination, for each such pair.

        `condition` is an nftables expression that selects the packets.
        """
        rules = []
        for source, destination in links:
            for opener, listener, match in ((source, destination, "original tcp dport"),
                                            (destination, source, "reply tcp sport")):
                if opener.group_id is not None:
                    rules += [f"add rule ip faults input ct mark {opener.group_id} "
                              f"ct direction {match} {port} {condition} drop"
                              for port in listener.ports]
        run_nft(rules)

    @contextlib.contextmanager
    def drop_replies(self, port):
        """Affects the connections that the listening `port` has now, and resets them on exit."""
        sockets = subprocess.check_output(
            ["ss", "-Htn", "state", "established", "sport", f":{port}"], text=True
        )
        client_ports = ", ".join(line.rpartition(":")[2] for line in sockets.splitlines())
        run_nft([f"add rule ip faults input tcp sport {port} tcp dport {{ {client_ports} }} "
                 "tcp flags & rst == 0 drop"])
        yield
        run_nft([f"add rule ip faults input tcp dport {port} tcp sport {{ {client_ports} }} "
                 "reject with tcp reset"])

    def heal_partitions(self):
        run_nft(["flush chain ip faults input"])
