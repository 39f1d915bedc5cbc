"""Starts etcd and slotkv nodes on loopback for the storage reproductions.

Environment: SLOTKV_BIN (programs), BASE_PORT (first of at most 30 ports).
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("SLOTKV_BIN", "build/release/bin")).resolve()
BASE_PORT = int(os.environ.get("BASE_PORT", "7600"))
START_TIME = time.monotonic()


class HarnessError(Exception):
    """A precondition of the test failed; the result says nothing about the promise."""


class RespError(str):
    """An error reply."""


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def encode_command(*arguments):
    parts = [item if isinstance(item, bytes) else str(item).encode() for item in arguments]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(p), p) for p in parts)


def wait_until(predicate, timeout, interval=0.2):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


class RespConnection:
    def __init__(self, port, timeout=10):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout)
        self.reader = self.socket.makefile("rb")

    def read_reply(self):
        line = self.reader.readline()
        if not line:
            raise ConnectionError("the server closed the connection")
        kind, text = line[:1], line[1:-2]
        if kind == b"-":
            return RespError(text.decode())
        if kind == b":":
            return int(text)
        if kind == b"$":
            return None if int(text) < 0 else self.reader.read(int(text) + 2)[:-2]
        if kind == b"*":
            return [self.read_reply() for _ in range(int(text))]
        return text.decode()

    def execute_pipeline(self, commands):
        self.socket.sendall(b"".join(encode_command(*command) for command in commands))
        return [self.read_reply() for _ in commands]

    def execute_command(self, *arguments):
        return self.execute_pipeline([arguments])[0]

    def close(self):
        self.reader.close()
        self.socket.close()


class Cluster:
    """Node i uses base_port + i and base_port + 10 + i; etcd uses base_port + 20 and + 21."""

    def __init__(self, node_count=3, base_port=BASE_PORT, **server_options):
        self.node_count, self.base_port = node_count, base_port
        self.directory = Path(tempfile.mkdtemp(prefix="slotkv-storage-"))
        self.server_options = {
            "cores": 1,
            "memory": "256MiB",
            "disk": "256MiB",
            "spin_interval": "0",
            **server_options,
        }
        self.node_options, self.nodes, self.other_processes = {}, {}, []
        self.bin_directory = BIN_DIRECTORY
        self.etcd_endpoint = f"127.0.0.1:{base_port + 20}"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.destroy_cluster()

    def start_cluster(self):
        client_url = f"http://{self.etcd_endpoint}"
        peer_url = f"http://127.0.0.1:{self.base_port + 21}"
        self.other_processes.append(
            subprocess.Popen(
                [
                    "etcd",
                    "--name=e",
                    f"--data-dir={self.directory}/etcd",
                    f"--listen-client-urls={client_url}",
                    f"--advertise-client-urls={client_url}",
                    f"--listen-peer-urls={peer_url}",
                    f"--initial-advertise-peer-urls={peer_url}",
                    f"--initial-cluster=e={peer_url}",
                    "--pre-vote",
                    "--heartbeat-interval=50",
                    "--election-timeout=500",
                    "--auto-compaction-mode=revision",
                    "--auto-compaction-retention=1000",
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )
        command = [
            self.bin_directory / "slotkv",
            "cluster",
            "init",
            "--etcd",
            self.etcd_endpoint,
            "--nodes",
            str(self.node_count),
        ]
        if not wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, 20):
            raise HarnessError("cluster init failed for 20 s")
        self.start_all_nodes()
        self.require_healthy()
        return self

    def get_port(self, node):
        return self.base_port + node

    def get_node_directory(self, node):
        return Path(
            self.node_options.get(node, {}).get("data_directory", self.directory / f"node{node}")
        )

    def start_node(self, node, **options):
        self.node_options.setdefault(node, {}).update(options)
        flags = {
            "node": node,
            "data_directory": self.get_node_directory(node),
            "etcd": self.etcd_endpoint,
            "listen": f"127.0.0.1:{self.get_port(node)}",
            "peer_listen": f"127.0.0.1:{self.get_port(node) + 10}",
            **self.server_options,
            **self.node_options[node],
        }
        with open(self.directory / f"node{node}.log", "a") as log_file:
            self.nodes[node] = subprocess.Popen(
                [
                    self.bin_directory / "slotkv-server",
                    *(f"--{name.replace('_', '-')}={value}" for name, value in flags.items()),
                ],
                stdout=subprocess.DEVNULL,
                stderr=log_file,
            )

    def start_all_nodes(self):
        for node in range(self.node_count):
            self.start_node(node)

    def stop_node(self, node, signal_number=signal.SIGKILL):
        process = self.nodes.pop(node)
        process.send_signal(signal_number)
        return process.wait(60)

    def is_running(self, node):
        return node in self.nodes and self.nodes[node].poll() is None

    def list_running_nodes(self):
        return [node for node in sorted(self.nodes) if self.is_running(node)]

    def read_log(self, node, line_count=3):
        return (self.directory / f"node{node}.log").read_text().splitlines()[-line_count:]

    def execute_command(self, node, *arguments, timeout=10):
        try:
            connection = RespConnection(self.get_port(node), timeout)
            try:
                return connection.execute_command(*arguments)
            finally:
                connection.close()
        except OSError as error:
            return RespError(f"CONNECTION node {node}: {error!r}")

    def get_info(self, node):
        reply = self.execute_command(node, "INFO", timeout=5)
        if not isinstance(reply, bytes):
            return {}
        pairs = (line.split(":", 1) for line in reply.decode().splitlines() if ":" in line)
        return {name: int(value) if value.isdigit() else value for name, value in pairs}

    def get_status(self, node):
        reply = self.execute_command(node, "SLOTKV", "STATUS", timeout=2)
        return json.loads(reply) if isinstance(reply, bytes) else {}

    def get_slot_counts(self):
        statuses = [self.get_status(node) for node in self.list_running_nodes()]
        slots = max(statuses, key=lambda item: item.get("version", 0), default={}).get("slots", {})
        return {state: count for state, count in slots.items() if count and state != "total"}

    def is_healthy(self):
        return (
            len(self.list_running_nodes()) == len(self.nodes)
            and self.run_admin_command("wait-healthy", "--timeout=1")[0] == 0
        )

    def require_healthy(self, timeout=60):
        if not wait_until(self.is_healthy, timeout):
            raise HarnessError(
                f"the cluster is not healthy after {timeout} s: "
                f"{self.get_slot_counts()} {[self.read_log(n) for n in self.nodes]}"
            )

    def run_admin_command(self, *arguments, timeout=120):
        seed = f"--seed=127.0.0.1:{self.get_port(self.list_running_nodes()[-1])}"
        result = subprocess.run(
            [self.bin_directory / "slotkv", "cluster", *map(str, arguments), seed],
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        return result.returncode, (result.stdout + result.stderr).strip()[-1500:]

    def destroy_cluster(self):
        for process in [*self.nodes.values(), *self.other_processes]:
            process.kill()
            process.wait()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)


def run_test(test_function):
    """Calls test_function(is_control), which returns None or a description of the violation."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violation = test_function("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error!r}")
        sys.exit(2)
    print(f"BROKEN: {violation}" if violation else "HELD")
    sys.exit(1 if violation else 0)
