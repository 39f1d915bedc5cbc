"""A cluster that `slotkv local` runs."""

import itertools
import json
import pathlib
import re
import signal
import socket

import psutil
import redis
import redis.crc

from harness.ports import is_port_free
from harness.programs import KIB, MIB, TIMEOUT_SECONDS, format_flags, wait_until

DEFAULT_SETTINGS = {"cores": 2, "memory": 128 * MIB, "disk": 512 * MIB}
CRASH_PATTERN = re.compile(r"Sanitizer|runtime error:|[Cc]heck .*failed|terminate called")


def has_exited(process):
    """Returns whether every thread of the psutil `process` has ended."""
    try:
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    except psutil.NoSuchProcess:
        return True


class Cluster:
    def __init__(self, programs, directory, base_port):
        self.programs = programs
        self.directory = directory
        self.base_port = base_port
        self.seed = self.get_address(0)

    def run_local(self, command, *arguments, **options):
        """Runs `slotkv local COMMAND` on this cluster."""
        return self.programs.run_command(
            "slotkv", "local", command, "--directory", self.directory, *arguments, **options
        )

    def create(self, expected_status=0, **settings):
        flags = format_flags(base_port=self.base_port, **(DEFAULT_SETTINGS | settings))
        return self.run_local("start", *flags, expected_status=expected_status)

    def run_cli(self, *arguments, **options):
        """Runs a `slotkv` command that takes --seed."""
        return self.programs.run_command("slotkv", *arguments, "--seed", self.seed, **options)

    def get_local_status(self):
        return json.loads(self.run_local("status", "--json").stdout)

    def get_cluster_status(self):
        return json.loads(self.run_cli("cluster", "status", "--json").stdout)

    def get_pids(self):
        """Returns the PID of each node, then of each etcd member; None for a stopped process."""
        status = self.get_local_status()
        return [process["pid"] for process in status["nodes"] + status["etcd"]]

    def get_address(self, node):
        return f"127.0.0.1:{self.base_port + node}"

    def get_data_directory(self, node):
        return pathlib.Path(self.get_local_status()["nodes"][node]["data_directory"])

    def get_processes(self, *indexes):
        """Returns the psutil processes at `indexes` of get_pids()."""
        pids = self.get_pids()
        assert all(pids[index] for index in indexes), f"one of {indexes} is not running: {pids}"
        return [psutil.Process(pids[index]) for index in indexes]

    def kill_processes(self, *indexes):
        """Sends SIGKILL to the processes at `indexes` of get_pids(), and waits for their end."""
        processes = self.get_processes(*indexes)
        for process in processes:
            process.send_signal(signal.SIGKILL)
        wait_until(lambda: all(map(has_exited, processes)))

    def start_server(self, node, command):
        """Starts `command` without `slotkv local`, once the ports of `node` have been released."""
        first_node = self.get_local_status()["nodes"][0]
        ports = [int(first_node[field].split(":")[1]) + node
                 for field in ("address", "peer_address", "metrics_address")]
        wait_until(lambda: all(map(is_port_free, ports)))
        return self.programs.start_process(*command)

    def wait_until_settled(self):
        """Waits until every slot is on its target nodes, after which leaders do not change."""
        wait_until(lambda: self.get_cluster_status()["settled"])

    def are_all_nodes_up(self):
        """Returns whether each running process has registered, and sees every node as up."""
        def get_status(node):
            return json.loads(self.programs.run_command(
                "slotkv", "cluster", "status", "--json", "--seed", node["address"]).stdout)

        return all(status["registered"] and {node["state"] for node in status["nodes"]} == {"up"}
                   for status in map(get_status, self.get_local_status()["nodes"]))

    def get_peak_resident_bytes(self, node):
        status = pathlib.Path(f"/proc/{self.get_pids()[node]}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * KIB

    def get_disk_bytes(self, node):
        return sum(path.stat().st_blocks * 512 for path in self.get_data_directory(node).iterdir())

    def open_socket(self, node=0):
        return socket.create_connection(("127.0.0.1", self.base_port + node), TIMEOUT_SECONDS)

    def get_client_options(self):
        """Returns the options of redis-py that correspond to the programs' environment."""
        ca_path = self.programs.environment.get("SLOTKV_TLS_CA_FILE")
        options = {"ssl": True, "ssl_ca_certs": ca_path} if ca_path else {}
        return options | {"password": self.programs.environment.get("SLOTKV_PASSWORD")}

    def connect_to_node(self, node=0, **options):
        return redis.Redis(
            "127.0.0.1", self.base_port + node, socket_timeout=TIMEOUT_SECONDS, **options
        )

    def connect_to_cluster(self, **options):
        return redis.RedisCluster(
            "127.0.0.1", self.base_port, socket_timeout=TIMEOUT_SECONDS, **options
        )

    def list_leaders(self, node=0, **options):
        """Returns the ID of each slot's leader, by the map of `node`."""
        ranges = self.connect_to_node(node, **options).execute_command("SLOTKV", "LEADERS")
        leaders = [None] * redis.crc.REDIS_CLUSTER_HASH_SLOTS
        for first_slot, last_slot, (_, port, *_) in ranges:
            for slot in range(first_slot, last_slot + 1):
                leaders[slot] = port - self.base_port
        return leaders

    def find_primary(self, node=0):
        """Returns the ID of the node that `node` names to this machine's clients for slot 0."""
        ranges = self.connect_to_node(node).execute_command("CLUSTER", "SLOTS")
        return ranges[0][2][1] - self.base_port

    def count_led_keys(self, node):
        """Returns the number of keys in the slots that `node` leads."""
        return self.connect_to_node(node).info("cluster")["led_keys"]

    def list_keys_of_leader(self, node, key_count, prefix="key", **options):
        """Returns `key_count` keys whose slots `node` leads now."""
        leaders = self.list_leaders(node, **options)
        slots = {slot for slot, leader in enumerate(leaders) if leader == node}
        assert slots, f"node {node} leads no slot"
        keys = (f"{prefix}-{index}".encode() for index in itertools.count())
        matching_keys = (key for key in keys if redis.crc.key_slot(key) in slots)
        return list(itertools.islice(matching_keys, key_count))

    def read_node_logs(self):
        return {
            path: path.read_text(errors="replace")
            for path in sorted(self.directory.glob("node-*/log"))
        }

    def stop_and_check_logs(self):
        """Stops the cluster, and fails if a node crashed, hung or had a sanitizer report."""
        if (self.directory / "cluster.json").exists():
            assert self.run_local("stop").stderr == ""
        for path, log in self.read_node_logs().items():
            crash = CRASH_PATTERN.search(log)
            assert not crash, f"{path}:\n{log[max(0, crash.start() - 1000):][:10000]}"
