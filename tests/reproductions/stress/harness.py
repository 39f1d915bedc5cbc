"""Starts etcd and up to 48 slotkv nodes on loopback, and runs slotkv-bench against them.

Environment: SLOTKV_BIN (programs), BASE_PORT (first of 150 ports), PYTHONPATH (the Python client).
Data directories are under TMPDIR. If KEEP_LOGS names a directory, the logs are copied to it.
"""

import binascii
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
BASE_PORT = int(os.environ.get("BASE_PORT", "24000"))
IS_CONTROL_RUN = "--control" in sys.argv
MAX_NODE_COUNT = 48
START_TIME = time.monotonic()
CLUSTERS = []


class HarnessError(Exception):
    """A precondition of the scenario does not hold."""


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def wait_until(predicate, timeout, interval=0.1):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval)
    return None


def require_condition(condition, description):
    if not condition:
        raise HarnessError(description)
    return condition


def format_flags(options):
    return [
        f"--{name.replace('_', '-')}={value}"
        for name, value in options.items()
        if value is not None
    ]


class RespError(str):
    """An error reply, or a connection failure."""


def read_reply(reader):
    line = reader.readline()
    if not line:
        raise ConnectionError("the server closed the connection")
    kind, text = line[:1], line[1:-2]
    if kind == b"-":
        return RespError(text.decode())
    if kind == b":":
        return int(text)
    if kind == b"$":
        return None if int(text) < 0 else reader.read(int(text) + 2)[:-2]
    if kind == b"*":
        return [read_reply(reader) for _ in range(int(text))]
    return text.decode()


def encode_command(arguments):
    parts = [item if isinstance(item, bytes) else str(item).encode() for item in arguments]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(p), p) for p in parts)


def execute_resp(address, *arguments, timeout=10):
    password = os.environ.get("SLOTKV_PASSWORD")
    commands = [("AUTH", password), arguments] if password else [arguments]
    try:
        with socket.create_connection(tuple(address.split(":")), timeout) as connection:
            connection.sendall(b"".join(map(encode_command, commands)))
            reader = connection.makefile("rb")
            return [read_reply(reader) for _ in commands][-1]
    except OSError as error:
        return RespError(f"CONNECTION {error!r}")


class Cluster:
    """Node `i` is in rack `i % rack_count`, or in no rack if `rack_count` is 0."""

    def __init__(self, node_count=3, rack_count=0, **server_options):
        self.node_count, self.rack_count = node_count, rack_count
        self.directory = Path(tempfile.mkdtemp(prefix="slotkv-"))
        self.server_options = {
            "cores": 1,
            "memory": "128MiB",
            "disk": "256MiB",
            "spin_interval": "0",
            **server_options,
        }
        self.nodes, self.node_options, self.processes = {}, {}, []
        self.workload = {}
        self.etcd_port = BASE_PORT + 3 * MAX_NODE_COUNT
        self.etcd_hosts = ["127.0.0.1"]
        CLUSTERS.append(self)

    def get_etcd_endpoints(self):
        return ",".join(f"{host}:{self.etcd_port}" for host in self.etcd_hosts)

    def spawn_process(self, command, log_name):
        with open(self.directory / f"{log_name}.log", "a") as log_file:
            process = subprocess.Popen(list(map(str, command)), stdout=log_file, stderr=log_file)
        self.processes.append(process)
        return process

    def start_etcd(self):
        peer_urls = {host: f"http://{host}:{self.etcd_port + 1}" for host in self.etcd_hosts}
        members = ",".join(f"{host}={url}" for host, url in peer_urls.items())
        for host, peer_url in peer_urls.items():
            client_url = f"http://{host}:{self.etcd_port}"
            self.spawn_process(
                [
                    "etcd",
                    f"--name={host}",
                    f"--data-dir={self.directory}/etcd-{host}",
                    f"--initial-advertise-peer-urls={peer_url}",
                    f"--listen-peer-urls={peer_url}",
                    f"--initial-cluster={members}",
                    f"--listen-client-urls={client_url}",
                    f"--advertise-client-urls={client_url}",
                    "--pre-vote",
                    "--heartbeat-interval=50",
                    "--election-timeout=500",
                    "--auto-compaction-mode=revision",
                    "--auto-compaction-retention=1000",
                ],
                f"etcd-{host}",
            )
        command = ["etcdctl", f"--endpoints={self.get_etcd_endpoints()}", "get", "x"]
        require_condition(
            wait_until(
                lambda: subprocess.run(
                    command, capture_output=True, env={**os.environ, "ETCDCTL_API": "3"}
                ).returncode
                == 0,
                30,
            ),
            "etcd did not start",
        )

    def initialize_cluster(self):
        self.start_etcd()
        result = subprocess.run(
            [
                BIN_DIRECTORY / "slotkv",
                "cluster",
                "init",
                "--etcd",
                self.get_etcd_endpoints(),
                "--nodes",
                str(self.node_count),
            ],
            capture_output=True,
            text=True,
        )
        require_condition(result.returncode == 0, f"cluster init failed: {result.stderr}")

    def start_cluster(self):
        self.initialize_cluster()
        for node in range(self.node_count):
            self.start_node(node)
        require_condition(self.wait_until_settled(), "the new cluster did not settle")
        return self

    def get_host(self, node):
        return "127.0.0.1"

    def get_command_prefix(self, node):
        return []

    def get_address(self, node, port_group=0):
        """`port_group` is 0 for clients, 1 for peers and 2 for metrics."""
        return f"{self.get_host(node)}:{BASE_PORT + port_group * MAX_NODE_COUNT + node}"

    def start_node(self, node, **options):
        """`options` are server keys. They persist across restarts."""
        self.node_options.setdefault(node, {}).update(options)
        flags = {
            "node": node,
            "data_directory": self.directory / f"node{node}",
            "etcd": self.get_etcd_endpoints(),
            "listen": self.get_address(node),
            "peer_listen": self.get_address(node, 1),
            "metrics_listen": self.get_address(node, 2),
            "rack": f"rack{node % self.rack_count}" if self.rack_count else None,
            **self.server_options,
            **self.node_options[node],
        }
        self.nodes[node] = self.spawn_process(
            [*self.get_command_prefix(node), BIN_DIRECTORY / "slotkv-server", *format_flags(flags)],
            f"node{node}",
        )

    def stop_nodes(self, *nodes, signal_number=signal.SIGKILL):
        processes = [self.nodes.pop(node) for node in nodes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(60)
        time.sleep(0.2)  # The kernel closes the sockets of an io_uring process after its exit.

    def erase_node(self, node):
        shutil.rmtree(self.directory / f"node{node}")

    def list_running_nodes(self):
        return sorted(
            node
            for node, process in list(self.nodes.items())
            if process.poll() is None
        )

    def get_status(self, node=None):
        """Returns the status of `node`, or the newest status of three running nodes, or {}."""
        statuses = []
        for candidate in self.list_running_nodes() if node is None else [node]:
            reply = execute_resp(
                self.get_address(candidate), "SLOTKV", "ADMIN", '{"command":"status"}', timeout=2
            )
            if isinstance(reply, bytes):
                statuses.append(json.loads(reply))
            if len(statuses) == 3:
                break
        return max(statuses, key=lambda status: status["version"], default={})

    def get_slot_counts(self, status=None):
        slots = (status or self.get_status()).get("slots", {})
        return {state: count for state, count in slots.items() if count and state != "total"}

    def describe_status(self):
        status = self.get_status()
        slots = self.get_slot_counts(status)
        nodes = [
            f"{node['id']}:{node['state']}:{node['impairment']}"
            f":{node['replicas']}/{node['target_replicas']}"
            for node in status.get("nodes", [])
            if node["state"] != "up"
            or node["impairment"]
            or node["replicas"] != node["target_replicas"]
        ]
        return f"version={status.get('version')} {slots} {' '.join(nodes)}"

    def list_slot_ranges(self):
        """Returns (first slot, last slot, leader node) for each range of SLOTKV LEADERS."""
        address = self.get_address(self.list_running_nodes()[0])
        reply = execute_resp(address, "SLOTKV", "LEADERS")
        require_condition(isinstance(reply, list), f"SLOTKV LEADERS failed: {reply}")
        return [(entry[0], entry[1], entry[2][1] - BASE_PORT) for entry in reply]

    def wait_until_settled(self, timeout=60, field="settled"):
        return wait_until(lambda: self.get_status().get(field), timeout, 0.25)

    def list_state_changes(self):
        """Returns the controllers' log lines about the states of nodes, in order of time."""
        return sorted(
            line
            for path in self.directory.glob("node*.log")
            for line in path.read_text().splitlines()
            if "marked node" in line
        )

    def run_command(self, *arguments, seed=None, timeout=100):
        """Runs `slotkv cluster ARGUMENTS`. The exit code is None after `timeout` seconds."""
        address = self.get_address(self.list_running_nodes()[0] if seed is None else seed)
        command = [BIN_DIRECTORY / "slotkv", "cluster", *map(str, arguments), "--seed", address]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired as error:
            result = subprocess.CompletedProcess(command, None, "", (error.stderr or b"").decode())
        log_message(
            "slotkv cluster",
            *arguments,
            f"-> exit {result.returncode}:",
            result.stdout.strip()[:200].replace("\n", " | "),
            *result.stderr.strip().splitlines()[-1:],
        )
        return result

    def start_bench(self, subcommand, *flags, **options):
        """Starts slotkv-bench with `workload` and `options`. The state file records each write."""
        seeds = [f"--seed={self.get_address(node)}" for node in self.list_running_nodes()[:6]]
        options = {**self.workload, **options}
        state_path = self.directory / f"bench{options.get('key_set', 0)}.state"
        process = subprocess.Popen(
            [
                BIN_DIRECTORY / "slotkv-bench",
                subcommand,
                *seeds,
                f"--state={state_path}",
                "--json",
                *flags,
                *format_flags(options),
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self.processes.append(process)
        return process

    def load_keys(self, **workload):
        self.workload = workload
        exit_code, report = read_bench_result(self.start_bench("load"))
        require_condition(exit_code == 0, f"slotkv-bench load failed: {report}")

    def create_client(self, **options):
        import slotkv

        return slotkv.Client(
            [self.get_address(node) for node in self.list_running_nodes()],
            spin_duration=0,
            **options,
        )

    def destroy_cluster(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        if os.environ.get("KEEP_LOGS"):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, os.environ["KEEP_LOGS"])
        shutil.rmtree(self.directory, ignore_errors=True)
        CLUSTERS.remove(self)


def enter_network_namespace():
    """Runs the script again in a new network namespace, unless it has done so. Needs root."""
    if os.environ.get("IS_IN_NETWORK_NAMESPACE") != "1":
        os.execvpe(
            "unshare",
            ["unshare", "--net", sys.executable, *sys.argv],
            {**os.environ, "IS_IN_NETWORK_NAMESPACE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class NetworkCluster(Cluster):
    """Each node has a network namespace on a bridge. Requires: enter_network_namespace()."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.etcd_hosts = ["10.77.0.1", "10.77.0.2", "10.77.0.3"]
        self.namespace_holders = {}
        for name in ("SLOTKV_PASSWORD", "SLOTKV_PEER_SECRET"):
            os.environ[name] = os.urandom(16).hex()
        for command in (
            "link add bridge0 type bridge",
            "link set bridge0 up",
            *(f"address add {host}/24 dev bridge0" for host in self.etcd_hosts),
        ):
            subprocess.run(["ip", *command.split()], check=True)
        for node in range(self.node_count):
            self.create_namespace(node)

    def create_namespace(self, node):
        holder = self.spawn_process(["unshare", "--net", "sleep", "infinity"], "namespace")
        require_condition(
            wait_until(
                lambda: os.readlink(f"/proc/{holder.pid}/ns/net")
                != os.readlink("/proc/self/ns/net"),
                10,
            ),
            "unshare failed",
        )
        self.namespace_holders[node] = holder
        for command in (
            f"link add port{node} type veth peer name uplink netns {holder.pid}",
            f"link set port{node} master bridge0 up",
        ):
            subprocess.run(["ip", *command.split()], check=True)
        for command in (
            f"address add {self.get_host(node)}/24 dev uplink",
            "link set uplink up",
            "link set lo up",
        ):
            subprocess.run([*self.get_command_prefix(node), "ip", *command.split()], check=True)

    def get_host(self, node):
        return f"10.77.0.{10 + node}"

    def get_command_prefix(self, node):
        return ["nsenter", f"--target={self.namespace_holders[node].pid}", "--net"]

    def limit_egress(self, node, megabits_per_second):
        subprocess.run(
            [
                *self.get_command_prefix(node),
                "tc",
                "qdisc",
                "replace",
                "dev",
                "uplink",
                "root",
                "tbf",
                "rate",
                f"{megabits_per_second}mbit",
                "burst",
                "64k",
                "latency",
                "200ms",
            ],
            check=True,
        )


def read_bench_result(process):
    """Waits for slotkv-bench. Returns its exit code, and its report with the key "stderr"."""
    output, error_output = process.communicate()
    try:
        report = json.loads(output)
    except ValueError:
        report = {}
    return process.returncode, {**report, "stderr": error_output.strip()[-400:]}


def find_key_of_slot(slot):
    return next(
        key
        for index in range(10**7)
        if binascii.crc_hqx(key := b"key%d" % index, 0) % 16384 == slot
    )


def try_put(cluster, key, timeout=2):
    """Returns whether a new native client gets an acknowledgement within `timeout` seconds."""
    import slotkv

    try:
        with cluster.create_client(timeout=timeout) as client:
            client.put(key, b"value")
        return True
    except slotkv.Error:
        return False


def run_scenario(scenario):
    """`scenario` returns (is_promise_kept, text). Exits with 0, 1, or 2 if the harness failed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_code, text = 2, "HARNESS ERROR: interrupted"
    try:
        is_promise_kept, text = scenario()
        if is_promise_kept:
            log_message(text)
        exit_code, text = (0, "HELD") if is_promise_kept else (1, f"BROKEN: {text}")
    except Exception as error:
        traceback.print_exc()
        exit_code, text = 2, f"HARNESS ERROR: {error!r}"
    finally:
        for cluster in list(CLUSTERS):
            cluster.destroy_cluster()
    print(text, flush=True)
    os._exit(exit_code)
