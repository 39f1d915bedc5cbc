"""Measures clusters of up to 200 nodes on this machine. Needs about 14 idle processors and 16 GiB.

Run it with -s; docs/performance.md has the figures. A delay is the latency of the slowest operation
of an open-loop native client.
"""

import collections
import contextlib
import pathlib
import resource
import selectors
import shutil
import statistics
import struct
import time

import pytest

import faults
from experiment import SMALL_NODES
from harness.bench import Bench
from harness.programs import MIB, TIMEOUT_SECONDS
from harness.wire import FRAME_HEADER, encode_command, encode_frame

PORT_COUNT = 500
NODE_COUNT = 200
RACK_COUNT = 10
CLIENT_COUNT = 3400
MAX_START_SECONDS = 60
MAX_IDLE_CORE_SHARE = 0.02
MAX_FAILOVER_SECONDS = 3
MAX_IMBALANCE = 0.1
IDLE_SECONDS = 5
GET_ROUTES_FRAME_TYPE = 2


def start_nodes(experiment, node_count=NODE_COUNT):
    """Returns the seconds until the cluster is healthy and every node has the same map."""
    start_time = time.monotonic()
    experiment.start_cluster(node_count, ["spin-interval=0"], cores=1, racks=RACK_COUNT,
                             **SMALL_NODES)
    return time.monotonic() - start_time


@pytest.fixture
def loaded_experiment(experiment):
    """200 nodes under the main job and the recorded clients, whose answers are checked after it."""
    start_nodes(experiment)
    experiment.load_rows(key_count=200_000, delete_share=0.1, rate=20_000, threads=2)
    experiment.start_load()
    return experiment


def read_cpu_seconds(process):
    """Unlike psutil, which counts clock ticks, this is exact."""
    total_ns = 0
    for path in pathlib.Path(f"/proc/{process.pid}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):  # An I/O worker thread may have exited.
            total_ns += int(path.read_text().split()[0])
    return total_ns / 1e9


def count_sockets(process):
    paths = pathlib.Path(f"/proc/{process.pid}/fd").iterdir()
    return sum(path.is_socket() for path in paths)


def print_distribution(name, values):
    print(f"{name:<44} median {statistics.median(values):>9.2f}   maximum {max(values):>9.2f}")


@pytest.mark.parametrize("node_count", [10, 50, NODE_COUNT])
def test_idle_costs(pytestconfig, experiment, node_count):
    start_seconds = start_nodes(experiment, node_count)
    first_status = experiment.get_status(0)
    time.sleep(pytestconfig.getoption("--settle-seconds"))

    def count_heartbeats(node):
        return experiment.get_status(node)["control"]["sent_heartbeat_count"], time.monotonic()

    processes = experiment.cluster.get_processes(*experiment.nodes)
    heartbeats = [count_heartbeats(node) for node in experiment.nodes]
    cpu_seconds = [read_cpu_seconds(process) for process in processes]
    time.sleep(IDLE_SECONDS)
    core_shares = [(read_cpu_seconds(process) - seconds) / IDLE_SECONDS
                   for process, seconds in zip(processes, cpu_seconds)]
    socket_counts = [count_sockets(process) for process in processes]
    heartbeat_rates = []
    for node, (start_count, start_time) in zip(experiment.nodes, heartbeats):
        count, end_time = count_heartbeats(node)
        heartbeat_rates.append((count - start_count) / (end_time - start_time))

    status = experiment.get_status(first_status["controller"])
    print(f"\n{node_count} nodes: {start_seconds:.1f} s and {status['version']} etcd writes to "
          f"start; controller {status['control']}")
    print_distribution("Idle CPU, percent of a core", [100 * share for share in core_shares])
    print_distribution("Heartbeats sent per second", heartbeat_rates)
    print_distribution("Sockets", socket_counts)
    assert start_seconds <= MAX_START_SECONDS
    assert status["version"] == first_status["version"]
    assert max(core_shares) < MAX_IDLE_CORE_SHARE


def test_failover(loaded_experiment):
    experiment = loaded_experiment
    for fault in (faults.kill_node, faults.pause_node, faults.kill_controller_and_etcd_leader):
        version = experiment.get_status(0)["version"]
        experiment.run_fault(fault)
        print(f"  etcd writes with the rejoin: {experiment.get_status(0)['version'] - version}")
    experiment.stop_load_and_check()
    assert experiment.recorder.get_longest_delay() <= MAX_FAILOVER_SECONDS


def destroy_rack(experiment):
    """The rack has the controller. Its nodes return with empty disks."""
    rack = experiment.get_status(0)["controller"] % RACK_COUNT
    nodes = experiment.nodes[rack::RACK_COUNT]
    directories = [experiment.cluster.get_data_directory(node) for node in nodes]
    experiment.cluster.kill_processes(*nodes)
    experiment.hold_fault()
    for directory in directories:
        shutil.rmtree(directory)
    experiment.cluster.run_local("start")


def test_loss_of_a_rack(loaded_experiment):
    loaded_experiment.run_fault(destroy_rack)
    loaded_experiment.stop_load_and_check()
    assert loaded_experiment.recorder.get_longest_delay() <= MAX_FAILOVER_SECONDS


@faults.mark_as_outage
def restart_all_processes(experiment):
    experiment.cluster.kill_processes(*experiment.nodes, *experiment.list_etcd_indexes())
    start_time = time.monotonic()
    experiment.cluster.run_local("start")
    print(f"  healthy {time.monotonic() - start_time:.1f} s after the restart")


def test_cold_restart(loaded_experiment):
    loaded_experiment.run_fault(restart_all_processes)
    loaded_experiment.stop_load_and_check()


def check_balance(experiment):
    status = experiment.get_status(0)
    for kind in ("replicas", "leaders"):
        counts = [node[kind] for node in status["nodes"]]
        mean = statistics.mean(counts)
        print(f"  {kind} per node: {min(counts)} to {max(counts)}, mean {mean:.1f}")
        assert max(abs(count - mean) for count in counts) <= MAX_IMBALANCE * mean


def add_two_nodes(experiment):
    experiment.add_node()
    experiment.add_node()
    start_time = time.monotonic()
    result = experiment.run_cluster_command("rebalance")
    print(f"  {result.stdout.decode().strip()} It took {time.monotonic() - start_time:.1f} s.")


def test_adding_two_nodes(loaded_experiment):
    check_balance(loaded_experiment)
    loaded_experiment.run_fault(add_two_nodes)
    check_balance(loaded_experiment)
    loaded_experiment.stop_load_and_check()


def receive_replies(sockets, reply_bytes):
    """Reads `reply_bytes` from each of `sockets`."""
    remaining_bytes = dict.fromkeys(sockets, reply_bytes)
    with selectors.DefaultSelector() as selector:
        for client in sockets:
            selector.register(client, selectors.EVENT_READ)
        while selector.get_map():
            events = selector.select(TIMEOUT_SECONDS)
            assert events, "the node has stopped replying"
            for key, _ in events:
                data = key.fileobj.recv(MIB)
                assert data, "the node has closed a connection"
                remaining_bytes[key.fileobj] -= len(data)
                if remaining_bytes[key.fileobj] == 0:
                    selector.unregister(key.fileobj)


def refresh_maps_at_once(experiment, protocol):
    """Every client asks the controller, which is the worst choice."""
    node = experiment.get_status(0)["controller"]
    with experiment.cluster.open_socket(node) as client, client.makefile("rb") as reader:
        if protocol == "native":
            request = encode_frame(GET_ROUTES_FRAME_TYPE, struct.pack("<Q", 0))
            client.sendall(request)
            reply_bytes = FRAME_HEADER.size + FRAME_HEADER.unpack(reader.read(FRAME_HEADER.size))[4]
        else:
            request = encode_command(b"CLUSTER", b"SLOTS")
            client.sendall(request + encode_command(b"PING"))
            reply_bytes = sum(map(len, iter(reader.readline, b"+PONG\r\n")))
    with contextlib.ExitStack() as stack:
        start_time = time.monotonic()
        sockets = [stack.enter_context(experiment.cluster.open_socket(node))
                   for _ in range(CLIENT_COUNT)]
        for client in sockets:
            client.sendall(request)
        receive_replies(sockets, reply_bytes)
        print(f"  {CLIENT_COUNT} connections and replies of {reply_bytes} bytes took "
              f"{time.monotonic() - start_time:.2f} s")


def test_all_clients_refresh_their_maps_at_once(loaded_experiment):
    experiment = loaded_experiment
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    version = experiment.get_status(0)["version"]
    for protocol in ("native", "resp"):
        experiment.run_fault(refresh_maps_at_once, protocol=protocol)
    experiment.stop_load_and_check()
    assert experiment.get_status(0)["version"] == version
    assert experiment.recorder.get_longest_delay() <= MAX_FAILOVER_SECONDS


@pytest.mark.parametrize("leader_balancing", ["off", "on"])
def test_hot_slots_of_one_node(experiment, leader_balancing):
    """80% of the lookups go to 120 keys whose slots node 0 leads at first."""
    cluster = experiment.cluster
    experiment.start_cluster(3, [f"leader-balancing={leader_balancing}"], cores=1,
                             memory=256 * MIB, disk=512 * MIB)
    hot_slots = ",".join(f"{first}-{last}" for first, last, leader, *_
                         in cluster.connect_to_node().execute_command("SLOTKV", "LEADERS")
                         if leader[1] == cluster.base_port)
    bench = Bench(cluster, "hot_partition", key_count=200_000, hot_slots=hot_slots, hot_share=0.8,
                  hot_key_count=120, lookups_per_update="inf", threads=11, depth=4)
    bench.run_command("load")
    bench.run_command("run", duration_seconds=8)  # Any move happens here.

    def count_reads():
        return collections.Counter({node: cluster.connect_to_node(node).info()["total_keys_read"]
                                    for node in experiment.nodes})

    version = experiment.get_status(0)["version"]
    start_counts = count_reads()
    lookups = bench.run_command("run", duration_seconds=4)["lookups"]
    counts = count_reads() - start_counts
    print(f"\nleader_balancing={leader_balancing}: {lookups['per_second']:.0f} lookups/s, "
          f"latency {lookups['latency_us']}, "
          f"busiest node {max(counts.values()) / counts.total():.0%}")
    assert " 0 leaders" in experiment.run_cluster_command("rebalance").stdout.decode()
    assert experiment.get_status(0)["version"] == version
