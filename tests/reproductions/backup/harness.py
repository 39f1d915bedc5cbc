"""Starts etcd and slotkv nodes on loopback, and runs the slotkv command against them.

Environment: SLOTKV_BIN (programs), BASE_PORT (first of at most 200 ports), PYTHONPATH (client).
"""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BIN_DIRECTORY = Path(os.environ["SLOTKV_BIN"]).resolve()
BASE_PORT = int(os.environ.get("BASE_PORT", "24000"))
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
MAX_NODE_COUNT = 10
PORTS_PER_CLUSTER = 2 * MAX_NODE_COUNT + 2
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="slotkv-backup-"))
MAIN_PID = os.getpid()
PROCESSES = []


def clean_up():
    if os.getpid() != MAIN_PID:
        return
    for process in PROCESSES:
        process.kill()
    for process in PROCESSES:
        process.wait()
    shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


atexit.register(clean_up)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def start_process(arguments, **options):
    process = subprocess.Popen([str(argument) for argument in arguments], **options)
    PROCESSES.append(process)
    return process


def wait_until(predicate, description, timeout=30, interval=0.02):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not true after timeout={timeout} s")
        time.sleep(interval)


def wait_for_command(process, timeout=100, is_logged=True):
    """Returns (exit code, standard output and standard error) of a start_command() process."""
    output = process.communicate(timeout=timeout)[0].decode(errors="replace").strip()
    output = output.replace(f"{WORK_DIRECTORY}/", "")
    if is_logged:
        command = " ".join(process.args[1:-2]).replace(f"{WORK_DIRECTORY}/", "")
        log_message(f"$ slotkv {command} -> exit {process.returncode}: {output[-600:]!r}")
    return process.returncode, output


def run_test(test_function):
    """test_function returns None if the promise holds, or else what was seen."""
    try:
        description = test_function()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error!r}")
        sys.exit(2)
    print("HELD" if description is None else f"BROKEN: {description}")
    sys.exit(0 if description is None else 1)


class Cluster:
    """Cluster number `index` uses PORTS_PER_CLUSTER ports from BASE_PORT + index * that count."""

    def __init__(self, index=0, node_count=3, **server_options):
        self.base_port = BASE_PORT + index * PORTS_PER_CLUSTER
        self.directory = Path(tempfile.mkdtemp(dir=WORK_DIRECTORY))
        self.server_options = {
            "cores": 1,
            "memory": "192MiB",
            "disk": "256MiB",
            "spin_interval": "0",
            **server_options,
        }
        self.nodes = {}
        etcd_port = self.base_port + 2 * MAX_NODE_COUNT
        self.etcd_address = f"127.0.0.1:{etcd_port}"
        client_url, peer_url = f"http://{self.etcd_address}", f"http://127.0.0.1:{etcd_port + 1}"
        self.etcd = start_process(
            [
                "etcd",
                "--name=e",
                f"--data-dir={self.directory}/etcd",
                f"--listen-client-urls={client_url}",
                f"--advertise-client-urls={client_url}",
                f"--listen-peer-urls={peer_url}",
                f"--initial-advertise-peer-urls={peer_url}",
                f"--initial-cluster=e={peer_url}",
                "--heartbeat-interval=50",
                "--election-timeout=500",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        init_command = [
            BIN_DIRECTORY / "slotkv",
            "cluster",
            "init",
            "--etcd",
            self.etcd_address,
            "--nodes",
            str(node_count),
        ]
        wait_until(
            lambda: subprocess.run(init_command, capture_output=True).returncode == 0,
            "cluster init",
            interval=0.2,
        )
        for node in range(node_count):
            self.start_node(node)
        self.wait_until_healthy()

    def get_address(self, node):
        return f"127.0.0.1:{self.base_port + node}"

    def get_seed(self):
        return self.get_address(min(self.nodes))

    def start_node(self, node, **options):
        flags = {
            "node": node,
            "data_directory": self.directory / f"node{node}",
            "etcd": self.etcd_address,
            "listen": self.get_address(node),
            "peer_listen": self.get_address(node + MAX_NODE_COUNT),
            **self.server_options,
            **options,
        }
        with open(self.directory / f"node{node}.log", "a") as log_file:
            self.nodes[node] = start_process(
                [
                    BIN_DIRECTORY / "slotkv-server",
                    *(f"--{name.replace('_', '-')}={value}" for name, value in flags.items()),
                ],
                stdout=subprocess.DEVNULL,
                stderr=log_file,
            )

    def stop_node(self, node, signal_number=signal.SIGKILL):
        process = self.nodes.pop(node)
        process.send_signal(signal_number)
        return process.wait(60)

    def stop_cluster(self):
        for node in list(self.nodes):
            self.stop_node(node)
        self.etcd.kill()
        self.etcd.wait()
        shutil.rmtree(self.directory)

    def start_command(self, *arguments, prefix=(), seed=None, **options):
        options = {
            "stdin": subprocess.DEVNULL,
            "stdout": subprocess.PIPE,
            "stderr": subprocess.STDOUT,
            **options,
        }
        return start_process(
            [*prefix, BIN_DIRECTORY / "slotkv", *arguments, "--seed", seed or self.get_seed()],
            **options,
        )

    def run_command(self, *arguments, timeout=100, is_logged=True, **options):
        return wait_for_command(self.start_command(*arguments, **options), timeout, is_logged)

    def check_command(self, *arguments, **options):
        exit_code, output = self.run_command(*arguments, **options)
        if exit_code != 0:
            raise RuntimeError(f"slotkv {arguments} exited with {exit_code}: {output}")
        return output

    def wait_until_healthy(self, timeout=60):
        wait_until(
            lambda: self.run_command(
                "cluster", "wait-healthy", timeout=timeout + 100, is_logged=False
            )[0]
            == 0,
            "cluster wait-healthy",
            timeout,
            0.2,
        )

    def get_status(self):
        return json.loads(self.check_command("cluster", "status", "--json", is_logged=False))

    def create_client(self, **options):
        import slotkv

        return slotkv.Client(
            [self.get_address(node) for node in self.nodes],
            **{"spin_duration": 0, "timeout": 30, **options},
        )
