"""Starts etcd and slotkv nodes as separate processes, and speaks RESP to them.

Environment: SLOTKV_BIN (programs), BASE_PORT (first of at most 100 ports).
"""

import binascii
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path

from process_clocks import ProcessClocks

BIN_DIRECTORY = Path(os.environ.get("SLOTKV_BIN", "build/release/bin")).resolve()
BASE_PORT = int(os.environ.get("BASE_PORT", "20000"))
START_TIME = time.monotonic()
MAX_NODE_COUNT = 10


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def encode_command(*arguments):
    parts = [item if isinstance(item, bytes) else str(item).encode() for item in arguments]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(p), p) for p in parts)


def compute_slot(key):
    key = key if isinstance(key, bytes) else key.encode()
    start = key.find(b"{")
    end = key.find(b"}", start + 1)
    if start >= 0 and end > start + 1:
        key = key[start + 1:end]
    return binascii.crc_hqx(key, 0) % 16384


class RespError(str):
    """An error reply."""


class RespConnection:
    tls_context = None

    def __init__(self, address, timeout=10, password=None):
        self.socket = socket.create_connection(address, timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if ca_path := os.environ.get("SLOTKV_TLS_CA_FILE"):
            RespConnection.tls_context = RespConnection.tls_context or ssl.create_default_context(
                cafile=ca_path
            )
            self.socket = self.tls_context.wrap_socket(self.socket, server_hostname=address[0])
        self.reader = self.socket.makefile("rb")
        if password := password or os.environ.get("SLOTKV_PASSWORD"):
            reply = self.execute_command("AUTH", password)
            if reply != "OK":
                raise ConnectionError(f"AUTH returned {reply!r}")

    def read_reply(self):
        line = self.reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the server closed the connection")
        kind, text = line[:1], line[1:-2]
        if kind == b"-":
            return RespError(text.decode())
        if kind == b":":
            return int(text)
        if kind == b"_":
            return None
        if kind in b"$=":
            if int(text) < 0:
                return None
            payload = self.reader.read(int(text) + 2)
            if len(payload) != int(text) + 2:
                raise ConnectionError("the server closed the connection within a bulk string")
            return payload[:-2]
        if kind in b"*%~":
            return [self.read_reply() for _ in range(int(text) * (2 if kind == b"%" else 1))]
        return text.decode()

    def send_commands(self, *commands):
        self.socket.sendall(b"".join(encode_command(*command) for command in commands))

    def execute_command(self, *arguments):
        self.send_commands(arguments)
        return self.read_reply()

    def close(self):
        self.reader.close()
        self.socket.close()


class Cluster:
    """With uses_namespaces, each node has a network namespace and the address 10.213.0.(10 + node).

    That requires the caller to run in a private network and mount namespace.
    """

    def __init__(
        self,
        node_count=3,
        etcd_count=1,
        uses_namespaces=False,
        has_own_boot_ids=False,
        **server_options,
    ):
        self.has_own_boot_ids = has_own_boot_ids or uses_namespaces
        self.node_count, self.uses_namespaces = node_count, uses_namespaces
        self.directory = Path(tempfile.mkdtemp(prefix="slotkv-history-"))
        self.server_options = {
            "cores": 1,
            "memory": "256MiB",
            "disk": "256MiB",
            "spin_interval": "0",
            **server_options,
        }
        self.clocks = {}
        self.node_options, self.nodes, self.etcd_members, self.other_processes = {}, {}, {}, []
        self.etcd_host = "10.213.0.1" if uses_namespaces else "127.0.0.1"
        self.etcd_ports = [BASE_PORT + 2 * MAX_NODE_COUNT + 2 * i for i in range(etcd_count)]
        self.etcd_endpoints = ",".join(f"{self.etcd_host}:{port}" for port in self.etcd_ports)

    def __enter__(self):
        try:
            self.start_cluster()
        except BaseException:
            self.destroy_cluster()
            raise
        return self

    def __exit__(self, *_):
        self.destroy_cluster()

    def get_address(self, node):
        return (f"10.213.0.{10 + node}" if self.uses_namespaces else "127.0.0.1", BASE_PORT + node)

    def list_seeds(self):
        return ["%s:%d" % self.get_address(node) for node in range(self.node_count)]

    def create_namespaces(self):
        script = [
            "set -e",
            "mkdir -p /run/netns",
            "mount -t tmpfs tmpfs /run/netns",
            "ip link set lo up",
            "ip link add bridge0 type bridge",
            "ip address add 10.213.0.1/24 dev bridge0",
            "ip link set bridge0 up",
        ]
        script += [
            f"ip address add {self.get_etcd_peer_host(port)}/32 dev lo" for port in self.etcd_ports
        ]
        for node in range(self.node_count + 1):
            script += [
                f"ip netns add node{node}",
                f"ip link add veth{node} type veth peer name eth0 netns node{node}",
                f"ip link set veth{node} master bridge0 up",
                f"ip -n node{node} address add {self.get_address(node)[0]}/24 dev eth0",
                f"ip -n node{node} link set eth0 up",
                f"ip -n node{node} link set lo up",
            ]
        subprocess.run(["sh", "-c", "\n".join(script)], check=True)

    def set_firewall(self, node, input_rules=(), output_rules=()):
        """Replaces the nftables rules in the namespace of `node`."""
        text = "flush ruleset\ntable inet faults {\n"
        for hook, rules in (("input", input_rules), ("output", output_rules)):
            text += (
                f"chain {hook} {{ type filter hook {hook} priority 0;\n"
                + "\n".join(rules)
                + "\n}\n"
            )
        subprocess.run(
            ["ip", "netns", "exec", f"node{node}", "nft", "-f", "-"],
            input=text + "}\n",
            text=True,
            check=True,
        )

    def start_cluster(self):
        if self.uses_namespaces:
            self.create_namespaces()
        for port in self.etcd_ports:
            self.start_etcd_member(port)
        for _ in range(50):
            if (
                subprocess.run(
                    [
                        BIN_DIRECTORY / "slotkv",
                        "cluster",
                        "init",
                        "--etcd",
                        self.etcd_endpoints,
                        "--nodes",
                        str(self.node_count),
                    ],
                    capture_output=True,
                ).returncode
                == 0
            ):
                break
            time.sleep(0.2)
        else:
            raise RuntimeError("cluster init failed in 50 attempts")
        for node in range(self.node_count):
            self.start_node(node)
        if not self.wait_until_settled():
            raise RuntimeError(f"the cluster did not start: {self.read_log(0)}")

    def get_etcd_peer_host(self, port):
        """`cluster init` requires the members' peer URLs to name distinct hosts, or loopback."""
        return f"10.213.0.{100 + port % 100}" if self.uses_namespaces else "127.0.0.1"

    def start_etcd_member(self, port):
        host = self.etcd_host
        members = ",".join(
            f"e{p}=http://{self.get_etcd_peer_host(p)}:{p + 1}" for p in self.etcd_ports
        )
        client_url, peer_url = (
            f"http://{host}:{port}",
            f"http://{self.get_etcd_peer_host(port)}:{port + 1}",
        )
        self.etcd_members[port] = subprocess.Popen(
            [
                "etcd",
                f"--name=e{port}",
                f"--data-dir={self.directory}/etcd{port}",
                f"--listen-client-urls={client_url}",
                f"--advertise-client-urls={client_url}",
                f"--listen-peer-urls={peer_url}",
                f"--initial-advertise-peer-urls={peer_url}",
                f"--initial-cluster={members}",
                "--pre-vote",
                "--heartbeat-interval=50",
                "--election-timeout=500",
                "--auto-compaction-mode=revision",
                "--auto-compaction-retention=1000",
            ],
            stdout=subprocess.DEVNULL,
            stderr=open(self.directory / f"etcd{port}.log", "a"),
        )

    def get_node_directory(self, node):
        return self.directory / f"node{node}"

    def start_node(self, node, **options):
        self.node_options.setdefault(node, {}).update(options)
        host, port = self.get_address(node)
        flags = {
            "node": node,
            "data_directory": self.get_node_directory(node),
            "etcd": self.etcd_endpoints,
            "listen": f"{host}:{port}",
            "peer_listen": f"{host}:{port + MAX_NODE_COUNT}",
            **self.server_options,
            **self.node_options[node],
        }
        prefix = ["nsenter", f"--net=/run/netns/node{node}"] if self.uses_namespaces else []
        if self.has_own_boot_ids:
            # A client that has the node's boot ID counts as local, and all of its reads
            # need a confirmation.
            boot_id_path = self.directory / f"boot_id{node}"
            if not boot_id_path.exists():
                boot_id_path.write_text(f"{uuid.uuid4()}\n")
            prefix += [
                "unshare",
                "--mount",
                "sh",
                "-ec",
                'mount --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@"',
                boot_id_path,
            ]
        if node not in self.clocks:
            self.clocks[node] = ProcessClocks(self.directory, f"node{node}")
        self.nodes[node] = subprocess.Popen(
            [
                *prefix,
                BIN_DIRECTORY / "slotkv-server",
                *(f"--{name.replace('_', '-')}={value}" for name, value in flags.items()),
            ],
            stdout=subprocess.DEVNULL,
            stderr=open(self.directory / f"node{node}.log", "a"),
            env=self.clocks[node].environment,
        )

    def stop_node(self, node, signal_number=signal.SIGKILL):
        process = self.nodes.pop(node)
        process.send_signal(signal_number)
        return process.wait(60)

    def list_running_nodes(self):
        return sorted(node for node, process in list(self.nodes.items()) if process.poll() is None)

    def read_log(self, node, line_count=3):
        return (self.directory / f"node{node}.log").read_text().splitlines()[-line_count:]

    def connect_to_node(self, node, timeout=10):
        return RespConnection(self.get_address(node), timeout)

    def execute_command(self, node, *arguments, timeout=10):
        connection = self.connect_to_node(node, timeout)
        try:
            return connection.execute_command(*arguments)
        finally:
            connection.close()

    def find_replicas(self, key, node=None):
        """Returns the nodes of the slot of `key`, the leader first."""
        slot = compute_slot(key)
        node = self.list_running_nodes()[0] if node is None else node
        for first, last, *members in self.execute_command(node, "SLOTKV", "LEADERS"):
            if first <= slot <= last:
                return [member[1] - BASE_PORT for member in members]
        raise RuntimeError(f"slot {slot} is not in SLOTKV LEADERS")

    def get_info(self, node):
        try:
            text = self.execute_command(node, "INFO", timeout=3).decode()
        except (OSError, AttributeError):
            return {}
        pairs = (line.split(":", 1) for line in text.splitlines() if ":" in line)
        return {name: int(value) if value.isdigit() else value for name, value in pairs}

    def get_status(self, node):
        try:
            return json.loads(self.execute_command(node, "SLOTKV", "STATUS", timeout=2))
        except (OSError, ValueError):
            return {}

    def wait_until_settled(self, timeout=60, field="settled"):
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            if all(self.get_status(node).get(field) for node in list(self.nodes)):
                return True
            time.sleep(0.2)
        return False

    def run_admin_command(self, *arguments, timeout=60):
        seed = "%s:%d" % self.get_address(self.list_running_nodes()[0])
        try:
            result = subprocess.run(
                [BIN_DIRECTORY / "slotkv", "cluster", *map(str, arguments), "--seed", seed],
                capture_output=True,
                text=True,
                timeout=timeout,
            )
            return result.returncode, (result.stdout + result.stderr)[-300:].strip()
        except subprocess.TimeoutExpired:
            return None, f"timeout after {timeout} s"

    def destroy_cluster(self):
        processes = [*self.other_processes, *self.nodes.values(), *self.etcd_members.values()]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)


def run_test(test_function):
    """Exits with 1 if test_function(is_control) returns a violation, 0 if None, 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violation = test_function("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILED: {error!r}")
        sys.exit(2)
    print(f"BROKEN: {violation}" if violation else "HELD")
    sys.exit(1 if violation else 0)
