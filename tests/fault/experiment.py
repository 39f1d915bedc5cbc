"""A cluster under a verified and a recorded load, and the operations that faults are made of."""

import contextlib
import datetime
import http.client
import json
import random
import signal
import time

from harness.bench import Bench, read_report
from harness.programs import MIB, TIMEOUT_SECONDS, format_flags, wait_until
from network import NODE_GROUP_IDS, Endpoint
from record import Recorder

ETCD_MEMBER_COUNT = 3
SCRUB_PERIOD_SECONDS = 5
MIN_FAULT_SECONDS = 1  # Longer than a lease.
SMALL_NODES = {"memory": 64 * MIB, "disk": 128 * MIB}


def parse_port(address):
    return int(address.rpartition(":")[2])


class Experiment:
    def __init__(self, cluster, random_seed):
        self.cluster = cluster
        self.random = random.Random(random_seed)
        self.firewall = None
        self.nodes = []
        self.protected_nodes = []  # Never a random victim.
        self.max_fault_seconds = MIN_FAULT_SECONDS
        self.recorder = None
        self.load_report = None  # Of the main job, once it has stopped.
        self._bench = None
        self._bench_process = None

    def use_tls_and_passwords(self):
        """Call it before start_cluster(tls=True)."""
        self.cluster.programs.environment |= {
            "SLOTKV_PASSWORD": "client password",
            "SLOTKV_PEER_SECRET": "peer secret",
            "SLOTKV_TLS_CA_FILE": str(self.cluster.directory / "tls" / "ca.pem"),
        }

    def start_cluster(self, node_count, server_options=(), **settings):
        self.cluster.run_local(
            "start",
            *format_flags(base_port=self.cluster.base_port, nodes=node_count,
                          etcd_members=ETCD_MEMBER_COUNT, **settings),
            *(f"--server-option={option}" for option in server_options),
        )
        self.nodes = list(range(node_count))
        if self.firewall:  # The nodes restart with their own group IDs.
            self.cluster.kill_processes(*self.nodes)
            for node in self.nodes:
                self.start_node(node)
        self.wait_until_settled()

    def start_small_cluster(self, node_count, *server_options):
        """Starts nodes that clean and scrub all the time."""
        scrub_option = f"scrub-period={SCRUB_PERIOD_SECONDS}s"
        self.start_cluster(node_count, (scrub_option, *server_options), **SMALL_NODES)

    def load_rows(self, **settings):
        """Puts the rows of the main job. `settings` override its workload file."""
        self._bench = Bench(self.cluster, "ranking_memory", **settings)
        self._bench.run_command("load")

    def overwrite_rows_until_cleaning(self):
        while not all(self.get_cleaned_segment_count(node) for node in self.nodes):
            self._bench.run_command("run", lookups_per_update=0, duration_seconds=1, rate=0)

    def have_followers_served(self):
        return any(self.cluster.connect_to_node(node).info()["follower_reads"]
                   for node in self.nodes)

    def run_until_followers_serve(self):
        wait_until(lambda: self._bench.run_command("run", duration_seconds=0.5)
                   and self.have_followers_served())

    def start_load(self, **recorder_settings):
        self._bench_process = self._bench.start_command(
            "run", "--allow-errors", duration_seconds=24 * 3600
        )
        self.recorder = Recorder(
            self.cluster.programs,
            self.cluster.directory / "history.jsonl",
            seed=",".join(map(self.cluster.get_address, self.nodes)),
            random_seed=self.random.getrandbits(32),
            **recorder_settings,
        )
        self.recorder.wait_until_available()
        time.sleep(MIN_FAULT_SECONDS)

    def stop_load_and_check(self):
        """Checks every answer, then reads every row, then compares the replicas."""
        self.start_phase("end")
        self._bench_process.send_signal(signal.SIGINT)
        self.recorder.stop_recording()
        self.recorder.check_history()
        report = self.load_report = read_report(self._bench_process)
        for kind in ("lookups", "updates"):
            print(f"Main job {kind}: {report[kind]['count']}, "
                  f"{report[kind]['per_second']:.0f} per second, errors {report[kind]['errors']}")
        has_outage = any(phase.is_outage for phase in self.recorder.phases)
        assert report["updates"]["count"] > 0
        self.verify_rows(self.cluster)
        self.wait_until_settled()
        print(self.cluster.run_cli("cluster", "verify", "--json").stdout.decode())
        allowed_errors = {"unknown_outcome"} if has_outage else set()
        assert report["lookups"]["errors"] == {}, "calls of the main job have failed"
        assert set(report["updates"]["errors"]) <= allowed_errors, (
            "calls of the main job have failed")

    def verify_rows(self, cluster):
        self._bench.copy_for_cluster(cluster).run_command("verify")

    def log_event(self, text):
        print(f"{datetime.datetime.utcnow():%H:%M:%S.%f} {text}", flush=True)

    def start_phase(self, name, is_outage=False):
        self.log_event(name)
        self.recorder.start_phase(name, is_outage)

    def run_fault(self, fault, **arguments):
        """Runs a function of faults.py, and waits until the cluster is healthy again."""
        name = " ".join([fault.__name__, *map(str, arguments.values())])
        self.start_phase(name, getattr(fault, "is_outage", False))
        fault(self, **arguments)
        self.wait_until_settled()
        self.recorder.wait_until_available()
        assert all(self.cluster.get_pids()), "a process has exited"

    def hold_fault(self):
        """Waits until every slot serves despite the current fault, and for a random time."""
        end_time = time.monotonic() + self.random.uniform(MIN_FAULT_SECONDS, self.max_fault_seconds)
        self.recorder.wait_until_available()
        time.sleep(max(0, end_time - time.monotonic()))
        self.recorder.wait_until_available()

    def choose_victim(self, node=None):
        """Returns `node` or a random one, and sends later commands to another."""
        if node is None:
            node = self.random.choice(self.list_other_nodes(*self.protected_nodes))
        self.cluster.seed = self.cluster.get_address(self.list_other_nodes(node)[0])
        self.log_event(f"  victim: node {node}")
        return node

    def list_other_nodes(self, *excluded_nodes):
        return [node for node in self.nodes if node not in excluded_nodes]

    def get_status(self, node):
        client = self.cluster.connect_to_node(node, **self.cluster.get_client_options())
        return json.loads(client.execute_command("SLOTKV", "ADMIN", '{"command": "status"}'))

    def get_cleaned_segment_count(self, node):
        client = self.cluster.connect_to_node(node, **self.cluster.get_client_options())
        return client.info()["cleaned_segment_count"]

    def wait_until_settled(self):
        """Waits until all nodes are up and agree on a map in which nothing is missing or moving."""
        min_version = None

        def is_settled():
            nonlocal min_version
            statuses = [self.get_status(node) for node in self.nodes]
            if not all(
                status["settled"] and status["metadata"] == "available"
                and status["nodes"] == statuses[0]["nodes"]
                and [node["state"] for node in status["nodes"]] == ["up"] * len(self.nodes)
                for status in statuses
            ):
                return False
            # The versions may never be equal, since each change of a table commits maps.
            versions = [status["version"] for status in statuses]
            min_version = min_version or max(versions)
            return min(versions) >= min_version

        try:
            wait_until(is_settled)
        except AssertionError:
            print(*map(self.get_status, self.nodes), sep="\n")
            raise

    def run_cluster_command(self, *arguments):
        """Runs a `slotkv cluster` command that waits for its result."""
        return self.cluster.run_cli("cluster", *arguments, "--timeout", TIMEOUT_SECONDS)

    def start_node(self, node):
        self._launch_node(node, "start-node", "--node", node)

    def add_node(self):
        self.nodes.append(len(self.nodes))
        self._launch_node(self.nodes[-1], "add-node")
        return self.nodes[-1]

    def _launch_node(self, node, *arguments):
        prefix = []
        if self.firewall:
            prefix = ["setpriv", "--clear-groups", "--regid", NODE_GROUP_IDS[node]]
        self.cluster.programs.run_command(
            *prefix, "slotkv", "local", *arguments, "--directory", self.cluster.directory,
        )

    def list_etcd_indexes(self):
        """Returns the indexes of the etcd members in Cluster.get_pids()."""
        return list(range(len(self.nodes), len(self.nodes) + ETCD_MEMBER_COUNT))

    def find_etcd_leader(self):
        """Returns the index of etcd's leader in Cluster.get_pids()."""
        def is_leader(member):
            connection = http.client.HTTPConnection(member["address"], timeout=TIMEOUT_SECONDS)
            with contextlib.closing(connection):
                connection.request("POST", "/v3/maintenance/status", "{}")
                status = json.load(connection.getresponse())
            return "leader" in status and status["leader"] == status["header"]["member_id"]

        members = self.cluster.get_local_status()["etcd"]
        return len(self.nodes) + wait_until(lambda: next(filter(is_leader, members), None))["id"]

    def get_endpoints(self):
        """Returns the Endpoint of each node, and one Endpoint for all of etcd."""
        status = self.cluster.get_local_status()
        return (
            [Endpoint(NODE_GROUP_IDS[node["id"]],
                      (parse_port(node["address"]), parse_port(node["peer_address"])))
             for node in status["nodes"]],
            Endpoint(None, tuple(parse_port(member["address"]) for member in status["etcd"])),
        )

    @contextlib.contextmanager
    def pause_processes(self, *indexes):
        processes = self.cluster.get_processes(*indexes)
        for process in processes:
            process.suspend()
        try:
            yield
        finally:
            for process in processes:
                process.resume()

    @contextlib.contextmanager
    def cut_links(self, links, condition=""):
        self.firewall.drop_packets(links, condition)
        try:
            yield
        finally:
            self.firewall.heal_partitions()
